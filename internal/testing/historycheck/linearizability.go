package historycheck

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const searchTimeout = 2 * time.Minute

// registerState is the sequential model of one key.
type registerState struct {
	keyValue       KeyValue
	writeCount     int
	operationCount int
}

// registerStep is an operation with the index that its revision gives it among
// the operations on its key. The model accepts it only there, which both checks
// the revisions and saves the search from trying every subset of concurrent reads.
type registerStep struct {
	Operation
	precedingWriteCount     int
	precedingOperationCount int
}

var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, _ any) (bool, any) { return applyStep(state.(registerState), input.(*registerStep)) },
}

func applyStep(state registerState, step *registerStep) (isLegal bool, next registerState) {
	var observed KeyValue
	if len(step.KeyValues) > 0 {
		observed = step.KeyValues[0]
	}
	isLegal = observed == state.keyValue && state.writeCount == step.precedingWriteCount &&
		step.IsSwapped == (step.Kind == CompareAndSwap && step.ExpectedRevision == state.keyValue.ModRevision)
	next = state
	next.operationCount++
	if !step.changesKey() {
		return isLegal, next
	}
	next.writeCount++
	next.keyValue = KeyValue{}
	if step.Kind != Delete {
		next.keyValue = computeSuccessor(state.keyValue, step.Request, step.Revision)
	}
	return isLegal && state.operationCount == step.precedingOperationCount, next
}

// checkLinearizability checks each key alone; checkRevisionOrder relates the keys.
func checkLinearizability(r *resolution, report reportFunc) {
	stepsByKey := map[string][]*registerStep{}
	for _, request := range r.requests {
		if request.Outcome == Succeeded && !request.IsPrefix && !request.IsStale && request.ReadRevision == 0 {
			stepsByKey[request.Key] = append(stepsByKey[request.Key], &registerStep{Operation: request})
		}
	}
	for _, key := range slices.Sorted(maps.Keys(stepsByKey)) {
		steps := stepsByKey[key]
		slices.SortFunc(steps, func(a, b *registerStep) int { return cmp.Compare(a.getSequence(), b.getSequence()) })
		var operations []porcupine.Operation
		writeCount := 0
		for index, step := range steps {
			step.precedingWriteCount, step.precedingOperationCount = writeCount, index
			if step.changesKey() {
				writeCount++
			}
			operations = append(operations, porcupine.Operation{Input: step, Call: int64(step.Start), Return: int64(step.End)})
		}
		if result := porcupine.CheckOperationsTimeout(registerModel, operations, searchTimeout); result != porcupine.Ok {
			report("Porcupine's result for the %d operations on key %s is %s", len(operations), key, result)
		}
	}
}

// getSequence orders the write of a revision before the reads at that revision.
func (s *registerStep) getSequence() int64 {
	if s.changesKey() {
		return 2 * s.Revision
	}
	return 2*s.Revision + 1
}
