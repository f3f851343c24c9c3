package revert

import (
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
	TargetRevision  int64          `json:"target_revision"`
	PreviewRevision int64          `json:"preview_revision"`
	Counts          map[Action]int `json:"counts"`
	// IsAtomic is set if one transaction holds all writes.
	IsAtomic bool `json:"atomic"`
}

// Summarize is ScanSteps with a count of the steps.
func (p *Plan) Summarize(visit func(Step) error) (Summary, error) {
	summary := Summary{TargetRevision: p.target.revision, PreviewRevision: p.preview.revision, Counts: map[Action]int{}, IsAtomic: true}
	var transaction transactionSize
	err := p.ScanSteps(func(step Step) error {
		summary.Counts[step.Action]++
		if step.Action != SkipLeased && transaction.addStep(step, p.transactionLimit) {
			summary.IsAtomic = false
		}
		return visit(step)
	})
	return summary, err
}

// FormatFlags returns the flags that select the same plan again.
func (s Summary) FormatFlags() string {
	return fmt.Sprintf("--revision %d --preview-revision %d --yes", s.TargetRevision, s.PreviewRevision)
}

// WriteText prints the counts, and what follows with or without a confirmation.
func (s Summary) WriteText(output io.Writer, isConfirmed bool) error {
	var text strings.Builder
	fmt.Fprintf(&text, "From revision %d back to revision %d: %d keys to create, %d to update, %d to delete, and %d leased keys to skip\n",
		s.PreviewRevision, s.TargetRevision, s.Counts[Create], s.Counts[Update], s.Counts[Delete], s.Counts[SkipLeased])
	if !s.IsAtomic {
		text.WriteString("This revert takes several transactions, so it is not atomic: clients will see it partly done\n")
	}
	switch {
	case s.Counts[Create]+s.Counts[Update]+s.Counts[Delete] == 0:
	case isConfirmed:
		fmt.Fprintf(&text, "Writing. If this is interrupted, resume it with %s\n", s.FormatFlags())
	default:
		fmt.Fprintf(&text, "Nothing was changed. To write exactly this difference, replace --at or --revision with %s\n", s.FormatFlags())
	}
	_, err := io.WriteString(output, text.String())
	return err
}

// WriteText prints one line.
func (o Outcome) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "Reverted %d keys; %d were already reverted, and %d had changed since the preview\n", o.Written, o.AlreadyReverted, o.Changed)
	return err
}
