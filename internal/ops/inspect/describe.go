package inspect

import (
	"fmt"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/nilvane/tailrace/internal/state/command"
)

// describer turns a command into one line. It quotes all text from users.
type describer struct{ showsValues bool }

func (d describer) describeCommand(c *command.Command) string {
	text := c.Kind().String() + " " + d.describePayload(c)
	if c.Identity.User != "" {
		text += fmt.Sprintf(" user=%q", c.Identity.User)
	}
	if c.ClientAddress.IsValid() {
		text += fmt.Sprintf(" address=%v", c.ClientAddress)
	}
	if c.RequestID != "" {
		text += fmt.Sprintf(" request-id=%q", c.RequestID)
	}
	return text
}

func (d describer) describePayload(c *command.Command) string {
	switch c.Kind() {
	case command.KindPut:
		return d.describePut(c.Put)
	case command.KindDeleteRange:
		return describeRange(c.DeleteRange.Key, c.DeleteRange.RangeEnd)
	case command.KindTxn:
		return d.describeTxn(c.Txn)
	case command.KindCompact:
		return fmt.Sprintf("revision=%d", c.Compact.Revision)
	case command.KindLeaseGrant:
		return fmt.Sprintf("lease=%x ttl=%d", c.LeaseGrant.ID, c.LeaseGrant.TTL)
	case command.KindLeaseRevoke:
		return fmt.Sprintf("lease=%x", c.LeaseRevoke.ID)
	case command.KindLeaseRenew:
		return fmt.Sprintf("lease=%x", c.LeaseRenew.ID)
	case command.KindAlarm:
		return fmt.Sprintf("%v %v member=%x", c.Alarm.Action, c.Alarm.Alarm, c.Alarm.MemberID)
	case command.KindAuth:
		return c.Auth.String()
	case command.KindLeaseExpire:
		return fmt.Sprintf("leases=%x position=%d", c.LeaseExpire.IDs, c.LeaseExpire.Position)
	case command.KindLeaseTick:
		return fmt.Sprintf("%+v", *c.LeaseTick)
	case command.KindSettings:
		return fmt.Sprintf("%+v", *c.Settings)
	case command.KindCheckpoint:
		return fmt.Sprintf("%+v", *c.Checkpoint)
	}
	return ""
}

func describeRange(key, end []byte) string {
	if len(end) == 0 {
		return fmt.Sprintf("%q", key)
	}
	return fmt.Sprintf("%q..%q", key, end)
}

func (d describer) describeValue(value []byte) string {
	if d.showsValues {
		return fmt.Sprintf("%q", value)
	}
	return fmt.Sprintf("(%d bytes)", len(value))
}

func (d describer) describePut(request *pb.PutRequest) string {
	text := fmt.Sprintf("%q %s", request.Key, d.describeValue(request.Value))
	if request.Lease != 0 {
		text += fmt.Sprintf(" lease=%x", request.Lease)
	}
	if request.IgnoreValue {
		text += " ignore-value"
	}
	if request.IgnoreLease {
		text += " ignore-lease"
	}
	return text
}

func (d describer) describeTxn(request *pb.TxnRequest) string {
	return fmt.Sprintf("if %s then %s else %s",
		describeList(request.Compare, d.describeCompare), describeList(request.Success, d.describeOperation), describeList(request.Failure, d.describeOperation))
}

func describeList[T any](elements []T, describe func(T) string) string {
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index] = describe(element)
	}
	return "[" + strings.Join(texts, ", ") + "]"
}

func (d describer) describeCompare(compare *pb.Compare) string {
	operand := fmt.Sprint(command.GetCompareOperand(compare))
	if compare.Target == pb.Compare_VALUE {
		operand = d.describeValue(compare.GetValue())
	}
	return fmt.Sprintf("%v(%s) %v %s", compare.Target, describeRange(compare.Key, compare.RangeEnd), compare.Result, operand)
}

func (d describer) describeOperation(operation *pb.RequestOp) string {
	if read := operation.GetRequestRange(); read != nil {
		return "Range " + describeRange(read.Key, read.RangeEnd)
	}
	return d.describeCommand(&command.Command{Put: operation.GetRequestPut(), DeleteRange: operation.GetRequestDeleteRange(), Txn: operation.GetRequestTxn()})
}
