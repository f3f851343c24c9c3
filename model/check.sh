#!/usr/bin/env bash
# Checks each model exhaustively with spin, then checks that dropping any one
# rule violates the expected property. Needs spin and a C compiler.
set -euo pipefail

model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: run_verifier MODEL OPTIMIZATION_FLAG [SPIN_FLAG...]. Writes output.txt.
run_verifier() {
	cp "$model_directory/$1.pml" .
	spin "${@:3}" -a "$1.pml"
	cc "$2" -w -DSAFETY -DNOFAIR -DMEMLIM=12000 -o pan pan.c
	./pan -E -n -m1000000 -w26 >output.txt
}

fail_check() {
	cat output.txt
	echo "FAIL: $1"
	exit 1
}

expect_no_violation() {
	run_verifier "$1" -O2 "${@:2}"
	grep -q 'errors: 0' output.txt || fail_check "$1 violates a property"
	if grep -qE 'Search not completed|max search depth too small' output.txt; then
		fail_check "the search of $1 is incomplete"
	fi
	echo "ok    $*: no violation in $(awk '/states, stored/ { print $1 }' output.txt) states"
}

expect_violation() {
	local model=$1 bug=$2 property=$3
	run_verifier "$model" -O0 "-D$bug" "${@:4}"
	grep -q "assertion violated $property " output.txt || fail_check "$model with $bug does not violate $property"
	echo "ok    $model with $bug: violates $property"
}

expect_no_violation log
expect_violation log BUG_EXISTS_MEANS_OWN_OBJECT agreement
expect_violation log BUG_ANNOUNCE_BEFORE_RESPONSE agreement
expect_violation log BUG_SKIP_HOLE agreement
expect_violation log BUG_NO_HOLE_FILLING progress
expect_violation log BUG_SKIP_DEDUPLICATION atMostOnce
expect_violation log BUG_ACKNOWLEDGE_ABOVE_HOLE freshRead
expect_violation log BUG_PROBE_SENT_BEFORE_READ freshRead
expect_violation log BUG_TOKEN_CUT_BEFORE_READ freshRead
expect_violation log BUG_TOKEN_OF_OTHER_MEMBER freshRead
expect_violation log BUG_SERVE_BEFORE_APPLY freshRead

expect_no_violation prober
expect_violation prober BUG_PROBE_SENT_BEFORE_REQUEST freshRead
expect_violation prober BUG_PROOF_COVERS_LATER_READS freshRead
expect_violation prober BUG_ID_IS_EPOCH freshRead
expect_violation prober BUG_ID_IS_INCARNATION_AND_EPOCH freshRead
expect_violation prober BUG_IGNORE_LOST_PIN freshRead
expect_violation prober BUG_CHECK_PIN_ONLY_AT_SEND freshRead
expect_violation prober BUG_PROBE_BEFORE_SURVEY freshRead

expect_no_violation follower
expect_violation follower BUG_READER_JOINS_SEALED_EPOCH freshRead
expect_violation follower BUG_ANSWER_WITH_COMMITTED_POSITION freshRead

expect_no_violation fingerprint
expect_violation fingerprint BUG_IGNORE_CLAIMANT agreement
expect_violation fingerprint BUG_SEQUENTIAL_TOKEN_ID agreement
expect_violation fingerprint BUG_PROPOSE_TO_OWN_MEMBER_ID agreement
expect_violation fingerprint BUG_CANDIDATE_WITHOUT_OWN_TOKEN agreement
expect_violation fingerprint BUG_RETRY_IS_CANDIDATE agreement
expect_violation fingerprint BUG_RETRY_KEEPS_TIMESTAMP agreement

expect_no_violation missing
expect_violation missing BUG_CLAIM_BEFORE_SURVEY neverFilled
expect_violation missing BUG_CLAIM_PROVEN_POSITION neverFilled
expect_violation missing BUG_PROBE_BEFORE_SURVEY freshRead
expect_violation missing BUG_MISSING_ENTRY_IS_TAIL freshRead
expect_violation missing BUG_IGNORE_CHECKPOINTS freshRead
expect_violation missing BUG_TRUST_TAIL_AFTER_PAUSE freshRead
expect_violation missing BUG_PROOF_AFTER_REQUEST noFalseAlarm
expect_violation missing BUG_LATER_ENTRY_IS_PROOF noFalseAlarm
expect_violation missing BUG_NARROWER_WINDOW noFalseAlarm
expect_violation missing BUG_NAME_OPEN_POSITION noFalseAlarm
expect_violation missing BUG_REPORT_IS_PROOF noFalseAlarm

expect_no_violation tail
expect_violation tail BUG_DATE_BY_ARRIVAL neverFilled
expect_violation tail BUG_OLD_LISTING_VERIFIES neverFilled
expect_violation tail BUG_IGNORE_GAP neverFilled
expect_violation tail BUG_CHECK_IDENTITY_BEFORE_LISTING neverFilled

expect_no_violation confirmation
expect_violation confirmation BUG_SKIP_MARKER durability
expect_violation confirmation BUG_READ_MARKER_BEFORE_RESPONSE durability
expect_violation confirmation BUG_READ_IDENTITY_BEFORE_WRITE durability
expect_violation confirmation BUG_SKIP_MARKER_AFTER_FETCH agreement
expect_violation confirmation BUG_TRUST_TAIL_OF_LATER_SEGMENT agreement

expect_no_violation identity
expect_violation identity BUG_FAILED_READ_IS_PROOF durability
expect_violation identity BUG_LIST_BATCHES_AFTER_READ durability
expect_violation identity BUG_IGNORE_NONCE durability
expect_violation identity BUG_ONE_BATCH_PROVES_ENTRY durability

expect_no_violation origin
expect_violation origin BUG_ACKNOWLEDGE_AT_APPLY durability
expect_violation origin BUG_PASS_ON_BEFORE_RAISE durability
expect_violation origin BUG_PROOF_COVERS_LATER_BATCHES durability
expect_violation origin BUG_PROOF_COVERS_LATER_ENTRIES durability
expect_violation origin BUG_LAST_ENTRY_COVERS_PREFIX durability

expect_no_violation conflict
expect_violation conflict BUG_IGNORE_OWN_SUCCESS oneHistory
expect_violation conflict BUG_IGNORE_PREDECESSOR oneHistory
expect_violation conflict BUG_IGNORE_ANNOUNCEMENT oneHistory
expect_violation conflict BUG_COMPARE_WITHOUT_PIN noFalseAlarm
expect_violation conflict BUG_ANNOUNCEMENT_IS_PROOF noFalseAlarm
expect_violation conflict BUG_READ_RETIREMENT_FIRST noFalseAlarm
expect_violation conflict BUG_SELF_TEST_ERROR_IS_EVIDENCE noFalseAlarm
expect_violation conflict BUG_REUSE_SELF_TEST_KEY noFalseAlarm

expect_no_violation truncation
expect_violation truncation BUG_SKIP_RETIREMENT_CHECK immutability
expect_violation truncation BUG_UNCONFIRMED_PIN immutability
expect_violation truncation BUG_REUSE_PIN_ID immutability
expect_violation truncation BUG_RELEASE_BEFORE_RESPONSE immutability
expect_violation truncation BUG_TOMBSTONE_AS_ENTRY immutability
expect_violation truncation BUG_UNCONFIRMED_RETIREMENT immutability
expect_violation truncation BUG_LIST_BEFORE_RETIREMENT immutability
expect_violation truncation BUG_RELEASE_RECORDED_PINS immutability
expect_violation truncation BUG_LATER_MARKER_PERMITS_CLEARING immutability
expect_violation truncation BUG_IGNORE_PINS immutability
expect_violation truncation BUG_DELETE_RETIREMENT_MARKER immutability

expect_no_violation move
expect_no_violation move -DTWO_TARGETS
expect_violation move BUG_SKIP_DECISION oneTarget
expect_violation move BUG_FOLLOW_BEFORE_ACTIVATION agreement
expect_violation move BUG_KEEP_MEMORY freshRead
expect_violation move BUG_SKIP_RETIREMENT_CHECK agreement
expect_violation move BUG_OMIT_RETIREMENT_RECORDS agreement
expect_violation move BUG_ACCEPT_HIGHER_SEAL agreement
expect_violation move BUG_DELETE_SEAL freshRead

expect_no_violation prefix
expect_violation prefix BUG_ONE_DIRECTION samePrefix
expect_violation prefix BUG_CHALLENGE_IS_MEMBER_RECORD samePrefix
expect_violation prefix BUG_INTRODUCE_UNPROVEN_PEER samePrefix

expect_no_violation stray
expect_violation stray BUG_STRAY_WITHOUT_IDENTITY_CHECK oldMemberStops
expect_violation stray BUG_READ_IDENTITY_FIRST oldMemberStops
expect_violation stray BUG_STOP_AT_STRAY newClusterContinues
expect_violation stray BUG_DELETE_STRAY agreement

expect_no_violation snapshot
expect_violation snapshot BUG_OWNERSHIP_BY_ID durability
expect_violation snapshot BUG_IGNORE_DATE_JUMP durability
expect_violation snapshot BUG_CHECK_PIN_BEFORE_RESPONSE durability

expect_no_violation calendar
expect_violation calendar BUG_LOWER_LOG_TIME atMostOnce
expect_violation calendar BUG_FORGET_EVICTED_SPANS atMostOnce
expect_violation calendar BUG_LIMIT_SPANS_TO_RESTORE_DATE atMostOnce
expect_violation calendar BUG_EVICT_BY_DATE keepsResponse
expect_violation calendar BUG_COUNT_STALE_TICK keepsResponse
expect_violation calendar BUG_AGE_FROM_PREVIOUS_TICK keepsResponse

expect_no_violation mirror
expect_no_violation mirror -DSECOND_BOUNDARY
expect_no_violation mirror -DREAD
expect_no_violation mirror -DSURVEY
expect_no_violation mirror -DSTRAY
expect_violation mirror BUG_DECIDE_UNCOMPARED_STRAY agreement -DSTRAY
expect_violation mirror BUG_DECIDE_AT_HEAD freshRead -DREAD
expect_violation mirror BUG_CLAIM_BOTH_IN_PARALLEL agreement
expect_violation mirror BUG_COPY_OVERWRITES agreement
expect_violation mirror BUG_OVERWRITE_REGISTER agreement
expect_violation mirror BUG_OVERWRITE_ROUTE durability
expect_violation mirror BUG_CLAIM_BEFORE_ROUTE durability
expect_violation mirror BUG_CHOOSE_EMPTIED_SURVIVOR durability
expect_violation mirror BUG_LOSE_SURVIVOR_BEFORE_CHECKPOINT durability
expect_violation mirror BUG_PROBE_ONLY_TAIL freshRead -DREAD
expect_violation mirror BUG_PROBE_ONLY_HEAD freshRead -DREAD
expect_violation mirror BUG_REGISTER_WITHOUT_MARKER freshRead -DREAD
expect_violation mirror BUG_MARKER_BEFORE_PROBE freshRead -DREAD
expect_violation mirror BUG_IGNORE_BUCKET_ID freshRead -DREAD
expect_violation mirror BUG_TRUST_EMPTIED_SURVIVOR freshRead -DREAD
expect_violation mirror BUG_DELETE_PINNED_COPY agreement
expect_violation mirror BUG_LIST_TAIL_WITHOUT_REGISTER noFalseAlarm -DSURVEY
expect_violation mirror BUG_CHECK_BEFORE_ANSWER agreement
expect_violation mirror BUG_CHECK_BEFORE_ANSWER freshRead -DREAD
expect_violation mirror BUG_CONFIRM_ONLY_TAIL agreement
expect_violation mirror BUG_CONFIRM_ONLY_HEAD agreement
