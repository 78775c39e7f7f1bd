// Package node drives an engine on a real machine. It has the goroutines, the socket and the clock that the protocol
// lacks. Package skein builds the public API on it, and the simulator takes its place in tests.
//
// Three goroutines drive the engine under one mutex: one feeds it packets, one feeds it time, and one runs its commits,
// with the mutex free. A fourth looks up names, and others come and go with its jobs. Calls from the app take the same
// mutex. On a keeper, package front takes the place of the first.
//
// Nothing that holds the mutex waits for the app. It reads files, appends to them, and creates or renames a few, all
// of which the system's cache takes. It syncs only to cut a log whose damage cannot be mended, and in Close.
package node

import (
	"crypto/ed25519"
	"crypto/x509"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"kestrel.example/skein/internal/base/latency"
	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/front"
	"kestrel.example/skein/internal/lender"
	"kestrel.example/skein/internal/proto/engine"
	"kestrel.example/skein/internal/rig"
	"kestrel.example/skein/internal/store/disk/patient"
)

// Driver runs one engine. Call Open, then Start, and in the end Close.
type Driver struct {
	// Log never waits, so it may be used under Mu.
	Log *slog.Logger
	// Done is closed when Close begins.
	Done chan struct{}
	// Workers counts the goroutines that Close waits for.
	Workers sync.WaitGroup
	// Disk is the folder, without its journal.
	Disk *patient.FS
	// Settled is true if the start has synced the folder. Otherwise what it has found may be only in the system's cache.
	Settled bool
	// Idle holds the folder's lender while no backup has it.
	Idle chan *lender.Lender
	// AsideJoins counts the joins of channels that were set aside.
	AsideJoins atomic.Uint64
	// Fronts is nil but on a keeper.
	Fronts *front.Group
	// CommitTimes holds how long each commit took on the disk.
	CommitTimes Note[latency.Histogram]

	owner    Owner
	socket   socket
	folder   io.Closer // nil if the caller owns the file system
	flushLog func()
	observe  func(engine.Event)
	commits  chan *engine.Commit
	finder   *finder
	way      way
	// shutAtStart holds the channels that the start set aside, and never changes. Their mutexes come before Mu.
	shutAtStart map[wire.ChannelID]*sync.Mutex
	stall       stallWatch
	tickets     ticketFile
	traffic     Note[Traffic]

	// Mu guards all below. A call that may give the engine work takes it through Step or BeginStep.
	Mu     sync.Mutex
	Engine *engine.Node
	Closed bool
	// Metered is what the app has said.
	Metered bool
	alarm   alarm
	jobs    jobs
	sleep   sleepState
	// reopening is true while channels of shutAtStart are tried again.
	reopening bool
}

// Owner is the API's side of a node. The driver calls it with the mutex held, or before Start, unless a method says otherwise.
type Owner interface {
	// Opened takes a channel that was opened from its files. A keeper's owner gets none.
	Opened(*engine.Channel)
	// Event takes each event of the engine.
	Event(engine.Event)
	// Touched is told of each channel that an input may have changed.
	Touched(wire.ChannelID)
	// Committed follows each commit.
	Committed(mono.Time)
	// StatusChanged is told of a change that belongs to no one channel. The mutex may be free.
	StatusChanged()
	// Closed follows the engine's Close.
	Closed()
}

// Config is what a node starts with. skein.Options describes the fields that it has too.
type Config struct {
	Listen, Advertise string
	Logger            *slog.Logger
	OutboxLimit       int
	Asleep, Metered   bool
	Key               ed25519.PrivateKey
	Conn              Conn
	NoTunnel          bool
	Proxy             string
	TunnelRoots       *x509.CertPool

	Hooks rig.Hooks
	// Keep, if set, makes the node a keeper, as the last step of Open. Birth is nil if Hooks replace the folder.
	Keep func(hooks rig.Hooks, birth func() int64) error
	// HasKept is true if the folder has run as a keeper's before.
	HasKept bool
}

// Now returns the time on the engine's clock.
func (d *Driver) Now() mono.Time { return d.alarm.now() }
