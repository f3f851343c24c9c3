package simulation

import (
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	stateDirectory = "/state"
	// maxOperationsBeforeCrash is about the length of a start with a restore.
	maxOperationsBeforeCrash = 60
)

// copyDisk keeps either all unsynced data or none, because MemFS draws a
// partial loss in map order, which no seed controls.
func copyDisk(disk *vfs.MemFS, dropUnsynced bool) *vfs.MemFS {
	if dropUnsynced {
		return disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// crashPoint crashes a process between two file operations. Any other crash
// happens while all tasks are blocked, and so never inside a flush or a restore's commit.
type crashPoint struct {
	// mutex is needed because Pebble flushes on its own goroutines.
	mutex sync.Mutex
	// remainingCount is the number of operations until the crash, or 0 for none.
	remainingCount int
	dropUnsynced   bool
	// crashedDisk is the disk as the crash left it.
	crashedDisk *vfs.MemFS
}

// wrapDisk returns the file system for p's replicas.
func (p *process) wrapDisk() vfs.FS {
	return errorfs.Wrap(p.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Pebble removes files concurrently, so counting removals would not be deterministic.
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpLink, errorfs.OpRename, errorfs.OpRemoveAll, errorfs.OpMkdirAll, errorfs.OpFileSync:
			point := &p.crashPoint
			point.mutex.Lock()
			defer point.mutex.Unlock()
			if point.remainingCount--; point.remainingCount == 0 {
				point.crashedDisk = copyDisk(p.disk, point.dropUnsynced)
				p.isCrashed.Store(true)
			}
		default:
		}
		return nil
	}))
}

func injectCrashDuringWrite(w *simulatedCluster, target *member, wait func()) {
	if w.DrawChance(0.5) {
		chooseOne(w.Random, rollBackDisk, (*member).wipe)(target)
		target.start()
	}
	point := &target.process.crashPoint
	point.remainingCount, point.dropUnsynced = 1+w.Random.IntN(maxOperationsBeforeCrash), w.DrawChance(0.5)
	wait()
	if point.remainingCount = 0; point.crashedDisk != nil {
		w.recorder.addCount("fault: crash during a disk write, triggered", 1)
		target.process.crash()
		target.disk = point.crashedDisk
		target.start()
	}
}

// damageDisk crashes m and then changes one byte of a database file, or removes the file.
func damageDisk(m *member) {
	m.crash(false)
	m.wasDiskDamaged = true
	w := m.simulatedCluster
	names, _ := m.disk.List(stateDirectory) // The process may have crashed before it created the directory.
	// Pebble removes its unused write-ahead logs concurrently, so their presence is not deterministic.
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })
	if len(names) == 0 {
		return
	}
	slices.Sort(names)
	path := m.disk.PathJoin(stateDirectory, chooseOne(w.Random, names...))
	w.recorder.tracef("damaging %s", path)
	var err error
	if w.DrawChance(0.2) {
		err = m.disk.RemoveAll(path)
	} else {
		err = invertByte(m.disk, path, w.Uint64())
	}
	if err != nil {
		w.Fail(err)
	}
}

// invertByte inverts the byte at offset modulo the size of the file.
func invertByte(disk vfs.FS, path string, offset uint64) error {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil || len(content) == 0 {
		return err
	}
	offset %= uint64(len(content))
	if _, err := file.WriteAt([]byte{^content[offset]}, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}
