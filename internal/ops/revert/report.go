package revert

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// StepDescription is a Step for output. JSON has keys and values in base64, as that of etcdctl does.
type StepDescription struct {
	Action  Action            `json:"action"`
	Key     []byte            `json:"key"`
	Preview *ValueDescription `json:"preview"`
	Target  *ValueDescription `json:"target"`
}

// ValueDescription is one version of a key. Value is nil unless it was requested.
type ValueDescription struct {
	ValueBytes int    `json:"value_bytes"`
	Value      []byte `json:"value,omitzero"`
	Lease      int64  `json:"lease,omitzero"`
}

// Describe omits the values unless includesValues is set.
func (s Step) Describe(includesValues bool) StepDescription {
	describeValue := func(keyValue *mvccpb.KeyValue) *ValueDescription {
		if keyValue == nil {
			return nil
		}
		described := &ValueDescription{ValueBytes: len(keyValue.Value), Lease: keyValue.Lease}
		if includesValues {
			described.Value = append([]byte{}, keyValue.Value...)
		}
		return described
	}
	return StepDescription{s.Action, s.Key, describeValue(s.Preview), describeValue(s.Target)}
}

func (v *ValueDescription) String() string {
	if v == nil {
		return "absent"
	}
	text := fmt.Sprintf("(%d bytes)", v.ValueBytes)
	if v.Value != nil {
		text = fmt.Sprintf("%q", v.Value)
	}
	if v.Lease != 0 {
		text += fmt.Sprintf(" lease=%x", v.Lease)
	}
	return text
}

// WriteText prints one line. It quotes all text from users.
func (d StepDescription) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "%s %q: %v -> %v\n", d.Action, d.Key, d.Preview, d.Target)
	return err
}

// Summary is the end of a preview.
type Summary struct {
	TargetRevision     int64          `json:"target_revision"`
	LastUndoneRevision int64          `json:"last_undone_revision,omitzero"`
	PreviewRevision    int64          `json:"preview_revision"`
	Counts             map[Action]int `json:"counts"`
	// IsAtomic is set if Size, which is that of all writes, is within Limit.
	IsAtomic bool            `json:"atomic"`
	Size     TransactionSize `json:"size"`
	Limit    TransactionSize `json:"transaction_limit"`
}

// Summarize is ScanSteps with a count of the steps.
func (p *Plan) Summarize(visit func(Step) error) (Summary, error) {
	summary := Summary{
		TargetRevision: p.target.revision, LastUndoneRevision: p.options.LastUndoneRevision, PreviewRevision: p.preview.revision,
		Counts: map[Action]int{}, Limit: p.options.TransactionLimit,
	}
	err := p.ScanSteps(func(step Step) error {
		if summary.Counts[step.Action]++; step.Action.isWrite() {
			summary.Size = summary.Size.addStep(step)
		}
		return visit(step)
	})
	summary.IsAtomic = summary.Size.fitsIn(summary.Limit)
	return summary, err
}

// FormatRevisions returns the value of --undo.
func FormatRevisions(first, last int64) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprint(first, "-", last)
}

// FormatFlags returns the flags that select the same plan again.
func (s Summary) FormatFlags() string {
	selection, split := fmt.Sprint("--revision ", s.TargetRevision), ""
	if s.LastUndoneRevision != 0 {
		selection = "--undo " + FormatRevisions(s.TargetRevision+1, s.LastUndoneRevision)
	}
	if !s.IsAtomic {
		split = " --allow-split"
	}
	return fmt.Sprintf("%s --preview-revision %d --yes%s", selection, s.PreviewRevision, split)
}

// WriteText prints the counts, and what follows with or without a confirmation.
func (s Summary) WriteText(output io.Writer, isConfirmed bool) error {
	var text strings.Builder
	if s.LastUndoneRevision == 0 {
		fmt.Fprintf(&text, "From revision %d back to revision %d", s.PreviewRevision, s.TargetRevision)
	} else {
		fmt.Fprintf(&text, "Undoing revision %s at revision %d", FormatRevisions(s.TargetRevision+1, s.LastUndoneRevision), s.PreviewRevision)
	}
	fmt.Fprintf(&text, ": %d keys to create, %d to update, %d to delete, and %d leased keys to skip\n", s.Counts[Create], s.Counts[Update], s.Counts[Delete], s.Counts[SkipLeased])
	if count := s.Counts[SkipChanged]; count > 0 {
		fmt.Fprintf(&text, "%d keys have changed since revision %d, and are left as they are\n", count, cmp.Or(s.LastUndoneRevision, s.PreviewRevision))
	}
	if !s.IsAtomic {
		fmt.Fprintf(&text, "This revert has %d keys and %d bytes, but a transaction holds %d (--max-txn-ops) and %d (--max-request-bytes).\n"+
			"If it is split, it is not atomic: clients will see it partly done\n", s.Size.KeyCount, s.Size.ByteCount, s.Limit.KeyCount, s.Limit.ByteCount)
	}
	switch {
	case s.Size.KeyCount == 0:
	case !isConfirmed:
		fmt.Fprintf(&text, "Nothing was changed. To write exactly this difference, replace --at, --revision or --undo with %s\n", s.FormatFlags())
	case s.IsAtomic:
		fmt.Fprintf(&text, "Writing in one transaction. If this is interrupted, repeat it with %s\n", s.FormatFlags())
	default:
		fmt.Fprintf(&text, "If the writes are interrupted, resume them with %s\n", s.FormatFlags())
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// WriteText prints one line.
func (o Outcome) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "Reverted %d keys; %d were already reverted, and %d had changed since\n", o.Written, o.AlreadyReverted, o.Changed)
	return err
}
