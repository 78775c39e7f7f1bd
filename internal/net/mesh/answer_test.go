package mesh

import (
	"testing"
	"time"

	"kestrel.example/skein/internal/base/offload"
	"kestrel.example/skein/internal/net/link"
)

// dialledServer returns a member whose jobs wait, after another has repeated its hello to it for a second.
func dialledServer(t *testing.T) (w *world, server, dialler *member, job offload.Job) {
	t.Helper()
	w = newWorld(t, 1, 0)
	w.loss = 0
	server = w.phone(link.Public).join(0)
	server.node.Jobs = new(offload.Queue)
	dialler = w.phone(link.Public).join(0, server.host)
	w.run(time.Second)
	jobs := server.node.Jobs.Take()
	if len(jobs) != 1 || dialler.host.packets < 2 || server.host.packets != 0 {
		t.Fatalf("%d hellos have made %d jobs, and got %d answers", dialler.host.packets, len(jobs), server.host.packets)
	}
	jobs[0].Run()
	return w, server, dialler, jobs[0]
}

func TestAServerWelcomesOnceTheJobForTheHelloHasRun(t *testing.T) {
	w, server, dialler, job := dialledServer(t)
	server.node.Receive(w.now, dialler.host.addr, dataFor(server.pending[0].local))
	job.Done(w.now)
	if w.run(time.Second); server.ups != 1 || dialler.ups != 1 || server.node.proving != 0 {
		t.Fatalf("the server has had %d links and the dialler %d, and %d jobs are counted", server.ups, dialler.ups, server.node.proving)
	}
}

// dataFor returns a packet that names a link, and holds nothing genuine.
func dataFor(id link.ID) []byte {
	packet := make([]byte, 64)
	packet[0], packet[1], packet[2], packet[3] = byte(link.KindData), byte(id>>16), byte(id>>8), byte(id)
	return packet
}

func TestAServerThatHasGoneToSleepMeanwhileDoesNotWelcome(t *testing.T) {
	w, server, _, job := dialledServer(t)
	server.node.Sleep(w.now)
	if job.Done(w.now); server.host.packets != 0 || len(server.pending) != 0 || server.node.proving != 0 {
		t.Fatalf("it has sent %d packets, and has %d handshakes and %d jobs", server.host.packets, len(server.pending), server.node.proving)
	}
}
