package push

import (
	"slices"
	"time"

	"kestrel.example/skein/internal/base/mono"
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
)

// fileRetry is how soon a read or a write that has failed is tried again.
const fileRetry = time.Second

// byDevice begins the file. Keepers that know no marks skip it, and drop it at their first write.
const byDevice = "by device"

// inForce returns a file's rows. If such a keeper has written it, each key's latest has replaced the others.
func inForce(file [][]byte) (rows [][]byte) {
	if len(file) > 0 && string(file[0]) == byDevice {
		return file[1:]
	}
	t := tableOf(file)
	for _, row := range t.rows {
		if row.hash == t.latest(row.Device) {
			rows = append(rows, row.Append(nil))
		}
	}
	return rows
}

func tableOf(rows [][]byte) (t table) {
	for _, row := range rows {
		r := wire.NewReader(row)
		if s := readSubscription(&r); r.Err() == nil {
			t.merge(s)
		}
	}
	return t
}

// saving is the state of the table's file.
type saving struct {
	// unsaved holds the rows that no write has begun for, and waiting those who wait for them.
	unsaved [][]byte
	waiting []func(fleet.Refusal)
	// filed counts the rows in the file, or is -1 if that is to be written anew.
	filed   int
	writing bool
	// unread is why the file could not be read. It may hold the last copy of some rows, so it is not written meanwhile.
	unread  error
	retryAt mono.Time
}

// Fault returns why the table's file cannot be read, or nil.
func (p *Pusher) Fault() error { return p.unread }

// rowOverhead is about what a row takes in the file, besides its endpoint.
const rowOverhead = 128

// Bytes returns about what the table takes there.
func (p *Pusher) Bytes() int64 { return int64(p.table.text + rowOverhead*len(p.table.rows)) }

func (p *Pusher) tickFile(now mono.Time) {
	if now >= p.retryAt && p.unread != nil {
		// Siblings answer only once they have read their own files.
		if rows, err := p.channel.Load(); err == nil || !p.unaware() {
			p.unread = nil
			p.TakeRows(now, slices.Concat(inForce(rows)...))
		} else {
			p.retryAt = now.Add(fileRetry)
		}
	}
	if now >= p.retryAt {
		p.save()
	} else {
		p.tickBy(p.retryAt)
	}
}

func (p *Pusher) save() {
	if p.writing || p.unread != nil || len(p.unsaved)+len(p.waiting) == 0 {
		return
	}
	rows, waiting := p.unsaved, p.waiting
	anew := p.filed < 0 || p.filed > 2*len(p.table.rows)+64
	if anew {
		rows, p.filed = [][]byte{[]byte(byDevice)}, 0
		for _, row := range p.table.rows {
			rows = append(rows, row.Append(nil))
		}
	}
	p.saving = saving{filed: p.filed + len(rows), writing: true}
	p.channel.Save(rows, anew, func(now mono.Time, err error) {
		var refusal fleet.Refusal
		if p.writing = false; err != nil {
			refusal, p.filed, p.unsaved, p.retryAt = fleet.Broken, -1, rows, now.Add(fileRetry)
			p.wake(now)
		}
		for _, done := range waiting {
			done(refusal)
		}
		if err == nil {
			p.save()
		}
	})
}
