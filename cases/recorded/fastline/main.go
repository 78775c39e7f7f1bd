// Fastline delays and drops the packets of a tun device. It stands in for the loop of far.py, which a hundred nodes overload.
// It adds no jitter.
//
// Its argument is the device's file descriptor. Each line of its input sets the delay in seconds, and the share of packets lost.
package main

import (
	"bytes"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

type conditions struct{ delay, loss float64 }

type packet struct {
	due  time.Time
	data []byte
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: fastline DESCRIPTOR")
	}
	fd, err := strconv.ParseUint(os.Args[1], 10, 16)
	if err != nil {
		log.Fatal(err)
	}
	tun, queue := os.NewFile(uintptr(fd), "tun"), make(chan packet, 1<<15)
	var current atomic.Pointer[conditions]
	current.Store(new(conditions))
	go take(tun, &current, queue)
	go pass(tun, queue)
	for {
		var next conditions
		if _, err := fmt.Scan(&next.delay, &next.loss); err != nil {
			return
		}
		current.Store(&next)
	}
}

func take(tun *os.File, current *atomic.Pointer[conditions], queue chan<- packet) {
	const ipv4, tcp, udp = 0x45, 6, 17
	b := make([]byte, 2000)
	for {
		n, err := tun.Read(b)
		if err != nil {
			log.Fatal(err)
		}
		if c := current.Load(); b[0] == ipv4 && (b[9] == tcp || b[9] == udp) && rand.Float64() >= c.loss {
			queue <- packet{time.Now().Add(time.Duration(c.delay * float64(time.Second))), bytes.Clone(b[:n])}
		}
	}
}

func pass(tun *os.File, queue <-chan packet) {
	for p := range queue {
		time.Sleep(time.Until(p.due).Truncate(time.Millisecond))
		if _, err := tun.Write(p.data); err != nil {
			log.Fatal(err)
		}
	}
}
