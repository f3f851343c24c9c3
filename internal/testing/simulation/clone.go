package simulation

import "github.com/nilvane/tailrace/internal/replica/registry"

// startDuplicate starts a process while the member's present one goes on.
func (m *member) startDuplicate() {
	m.process.hasDuplicate = true
	m.start()
	m.process.hasDuplicate = true
}

// checkDuplicate fails if the registry reports a duplicate that does not exist.
func (p *process) checkDuplicate(registry.Member) {
	p.simulatedCluster.recorder.addCount("registry: duplicate member ID", 1)
	if !p.hasDuplicate && !p.isCrashed.Load() {
		p.simulatedCluster.failf(propertyProgress, "%s took a dead predecessor for a running duplicate", p.name)
	}
}

// injectClone starts a second process on a copy of a running member's disk, as a
// machine image or a volume snapshot does, while the original is paused. The clone
// stops cleanly in the end, so that no pin of its own hides the loss of the original's.
func injectClone(w *simulatedCluster, target *member, wait func()) {
	original := target.process
	original.Pause()
	target.disk = copyDisk(original.disk, w.DrawChance(0.2))
	target.startDuplicate()
	wait()
	if w.DrawChance(0.3) {
		original.Resume()
		wait()
	}
	stopCleanly(target)
	target.process, target.disk = original, original.disk
	receive := original.endpoint.Receive
	original.endpoint = w.network.Attach(original, target.record.ID)
	original.endpoint.Receive = receive
	original.Resume()
}
