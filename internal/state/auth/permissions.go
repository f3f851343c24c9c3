package auth

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/nilvane/tailrace/internal/base/keyrange"
)

// Permission grants one type of access to a key range.
type Permission struct {
	Type  authpb.Permission_Type
	Range keyrange.Range
}

// grantedPermission is a permission of one role. IDs rise in the order of granting.
type grantedPermission struct {
	Permission
	id uint64
}

// Access is what an operation needs of a key.
type Access uint8

// A READWRITE permission grants both.
const (
	ReadAccess Access = iota
	WriteAccess
	accessCount
)

func (p Permission) allows(needed Access) bool {
	return p.Type == authpb.Permission_READWRITE ||
		p.Type == [accessCount]authpb.Permission_Type{authpb.Permission_READ, authpb.Permission_WRITE}[needed]
}

// upperBound is the exclusive end of a range: nil for no range, and one zero
// byte for a range without an end.
type upperBound []byte

func (b upperBound) isUnbounded() bool { return len(b) == 1 && b[0] == 0 }

func (b upperBound) exceeds(key []byte) bool { return b.isUnbounded() || bytes.Compare(b, key) > 0 }

func selectHigherBound(a, b upperBound) upperBound {
	if a.isUnbounded() || !b.exceeds(a) {
		return a
	}
	return b
}

// permissionTree is an immutable interval tree: a treap in the order of the
// ranges. A change copies one path. The empty tree is nil.
type permissionTree struct {
	permission  grantedPermission
	end         upperBound
	priority    uint64
	left, right *permissionTree
	// highestEnd and estimatedBytes cover the permissions of the whole subtree.
	estimatedBytes int64
	highestEnd     [accessCount]upperBound
}

// prioritySeed decides only the shape of a tree, which no result depends on.
var prioritySeed = maphash.MakeSeed()

func compareRanges(a, b keyrange.Range) int {
	return cmp.Or(bytes.Compare(a.Key, b.Key), bytes.Compare(a.End, b.End))
}

// copyWithChildren returns a copy of the root of t above left and right.
func (t *permissionTree) copyWithChildren(left, right *permissionTree) *permissionTree {
	node := &permissionTree{permission: t.permission, end: t.end, priority: t.priority, left: left, right: right}
	node.estimatedBytes = int64(entryOverheadBytes+len(t.permission.Range.Key)+len(t.end)) + left.getEstimatedBytes() + right.getEstimatedBytes()
	for needed := range accessCount {
		node.highestEnd[needed] = selectHigherBound(node.getOwnEnd(needed), selectHigherBound(left.getHighestEnd(needed), right.getHighestEnd(needed)))
	}
	return node
}

func (t *permissionTree) getOwnEnd(needed Access) upperBound {
	if !t.permission.allows(needed) {
		return nil
	}
	return t.end
}

func (t *permissionTree) getHighestEnd(needed Access) upperBound {
	if t == nil {
		return nil
	}
	return t.highestEnd[needed]
}

// findPermission returns the permission on exactly keys.
func (t *permissionTree) findPermission(keys keyrange.Range) (permission grantedPermission, found bool) {
	for t != nil {
		switch order := compareRanges(keys, t.permission.Range); {
		case order < 0:
			t = t.left
		case order > 0:
			t = t.right
		default:
			return t.permission, true
		}
	}
	return grantedPermission{}, false
}

// findHighestEnd returns the highest end of the permissions that begin at or before key.
func (t *permissionTree) findHighestEnd(key []byte, needed Access) (end upperBound) {
	for t != nil {
		if bytes.Compare(t.permission.Range.Key, key) > 0 {
			t = t.left
			continue
		}
		end = selectHigherBound(end, selectHigherBound(t.getOwnEnd(needed), t.left.getHighestEnd(needed)))
		t = t.right
	}
	return end
}

// insertPermission replaces any permission on the same range.
func (t *permissionTree) insertPermission(permission grantedPermission) *permissionTree {
	leaf := permissionTree{permission: permission, end: permission.Range.End, priority: maphash.Comparable(prioritySeed, permission.id)}
	if len(leaf.end) == 0 {
		leaf.end = slices.Concat(permission.Range.Key, []byte{0})
	}
	below, above := t.splitAround(permission.Range)
	return joinTrees(joinTrees(below, leaf.copyWithChildren(nil, nil)), above)
}

func (t *permissionTree) removePermission(keys keyrange.Range) *permissionTree {
	return joinTrees(t.splitAround(keys))
}

// splitAround omits the permission on exactly keys.
func (t *permissionTree) splitAround(keys keyrange.Range) (below, above *permissionTree) {
	if t == nil {
		return nil, nil
	}
	switch order := compareRanges(keys, t.permission.Range); {
	case order < 0:
		below, above = t.left.splitAround(keys)
		return below, t.copyWithChildren(above, t.right)
	case order > 0:
		below, above = t.right.splitAround(keys)
		return t.copyWithChildren(t.left, below), above
	}
	return t.left, t.right
}

func joinTrees(below, above *permissionTree) *permissionTree {
	switch {
	case below == nil || above == nil:
		return cmp.Or(below, above)
	case below.priority > above.priority:
		return below.copyWithChildren(below.left, joinTrees(below.right, above))
	}
	return above.copyWithChildren(joinTrees(below, above.left), above.right)
}

// visitPermissions iterates in the order of the ranges.
func (t *permissionTree) visitPermissions(visit func(grantedPermission) bool) bool {
	return t == nil || t.left.visitPermissions(visit) && visit(t.permission) && t.right.visitPermissions(visit)
}

// listPermissions returns etcd's order: by key, and then by the time of granting.
func (t *permissionTree) listPermissions() []grantedPermission {
	return slices.SortedFunc(func(yield func(grantedPermission) bool) { t.visitPermissions(yield) }, func(a, b grantedPermission) int {
		return cmp.Or(bytes.Compare(a.Range.Key, b.Range.Key), cmp.Compare(a.id, b.id))
	})
}
