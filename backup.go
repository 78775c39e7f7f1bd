package skein

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/lender"
	"kestrel.example/skein/internal/proto/engine"
)

// backupBuffer gathers a backup's small files and headers into writes of this many bytes.
const backupBuffer = 64 << 10

// SetDiskBudget bounds what all channels take on disk together, to about bytes. Zero means no limit, which
// is the default. The budget is stored. Over it, the largest channels lose their oldest messages as they
// would by [Retain], and the small ones lose nothing. Idempotency keys may then go with their messages.
func (n *Node) SetDiskBudget(bytes int64) error {
	if bytes < 0 {
		return errors.New("the disk budget is negative")
	}
	return n.request(func(now mono.Time, done func(error)) { n.driver.Engine.SetBudget(now, bytes, done) })
}

// ForgetLeft deletes what the node keeps of the channels that it has left: see [NodeStatus.LeftBytes]. If it joins one
// again, it knows an idempotency key only once that message is back, and a new message need not follow its old ones.
// Under a disk budget they take a quarter at most, and those that were left first are forgotten first.
func (n *Node) ForgetLeft() error { return n.request(n.driver.Engine.ForgetLeft) }

// Backup writes the node's folder to w as a tar file, while the node goes on working. Unpacked, it opens
// like the folder of a node that lost power as the call began, and then recovers what it sent later: see
// [Status.Recovering]. It holds the node's key and every channel's secret.
// What retention is due to delete goes first. Retention then waits until Backup returns, and so does another Backup.
// After an error, what was written is not a backup.
func (n *Node) Backup(ctx context.Context, w io.Writer) error {
	var files *lender.Lender
	select {
	case files = <-n.driver.Idle:
	case <-ctx.Done():
		return fmt.Errorf("back up: %w", ctx.Err())
	case <-n.driver.Done:
		return fmt.Errorf("back up: %w", ErrClosed)
	}
	defer func() {
		if err := files.Recall(); err != nil {
			n.driver.Log.Warn("files of a channel that was left during a backup stay until the next start", "error", err)
		}
		n.driver.Idle <- files
	}()
	joins := n.driver.AsideJoins.Load()
	snapshot, err := n.snapshot(ctx, files)
	if err != nil {
		return fmt.Errorf("back up: %w", err)
	}
	defer n.driver.Step(func(*engine.Node, mono.Time) { snapshot.Release() })
	buffered, began := bufio.NewWriterSize(w, backupBuffer), time.Now()
	archive, buffer := tar.NewWriter(buffered), make([]byte, backupBuffer)
	err = snapshot.Each(func(name string, size int64, content io.Reader) error {
		// Once this node has closed, another may have changed the files. The key, which comes last, then stays out.
		select {
		case <-n.driver.Done:
			return ErrClosed
		default:
		}
		if n.driver.AsideJoins.Load() != joins {
			return errors.New("a channel that was set aside was joined again meanwhile, which may have changed its files: try again")
		}
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: began}); err != nil {
			return err
		}
		_, err := io.CopyBuffer(archive, contextReader{ctx, content}, buffer)
		return err
	})
	if err == nil {
		err = errors.Join(archive.Close(), buffered.Flush())
	}
	if err != nil {
		return fmt.Errorf("back up: %w", err)
	}
	return nil
}

// snapshot first lets retention do what is due, which backups in a row would otherwise hold off for good.
func (n *Node) snapshot(ctx context.Context, files *lender.Lender) (*engine.Snapshot, error) {
	n.driver.Step(func(e *engine.Node, now mono.Time) { e.AwaitTidy(now, true) })
	defer n.driver.Step(func(e *engine.Node, now mono.Time) { e.AwaitTidy(now, false) })
	for ctx.Err() == nil {
		var snapshot *engine.Snapshot
		err := n.request(func(now mono.Time, done func(error)) {
			n.driver.Engine.BetweenCommits(now, func() {
				var err error
				if n.driver.Engine.Tidy() {
					snapshot, err = n.driver.Engine.Snapshot()
				}
				if snapshot != nil {
					snapshot.Borrow(files.Lend)
				}
				done(err)
			})
		})
		if err != nil {
			return nil, err
		}
		if snapshot != nil {
			return snapshot, nil
		}
	}
	return nil, ctx.Err()
}

// contextReader fails once its context has ended.
type contextReader struct {
	ctx context.Context
	io.Reader
}

func (r contextReader) Read(into []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.Reader.Read(into)
}
