// Phone is the chat app of docs/tutorial.md. It uses only package mobile, as an Android or iOS app does.
// The program runs the app on two pretend phones, and prints their screens:
//
//	skein fleet local ~/trial --push-gateway http://127.0.0.1:7470 &
//	go run ./examples/phone ~/trial/pass
//
// Without a pass it stops after the steps that need no keepers.
package main

import (
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"time"
)

// gatewayAddress is where the program takes the keepers' pushes, in place of a push service.
const gatewayAddress = "127.0.0.1:7470"

func main() {
	if len(os.Args) > 2 {
		log.Fatal("usage: phone [FILE_WITH_A_PASS]")
	}
	var pass []byte
	if len(os.Args) == 2 {
		var err error
		pass, err = os.ReadFile(os.Args[1])
		if err != nil {
			log.Fatalf(`%v. Has "skein fleet local" started?`, err)
		}
	}
	dir := must(os.MkdirTemp("", "skein-tutorial"))
	defer os.RemoveAll(dir)
	s := newStory(os.Stdout, dir)
	defer s.close()
	s.withoutServers()
	if pass != nil {
		s.withKeepers(string(pass), "http://"+gatewayAddress, startGateway())
	}
}

// startGateway returns a function that waits for the body of the next push.
func startGateway() (next func() []byte) {
	listener, bodies := must(net.Listen("tcp", gatewayAddress)), make(chan []byte, 100)
	go func() {
		log.Fatal(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, err := io.ReadAll(r.Body)
			if err != nil {
				w.WriteHeader(http.StatusBadRequest)
				return
			}
			bodies <- body
			w.WriteHeader(http.StatusCreated)
		})))
	}()
	return func() []byte {
		select {
		case body := <-bodies:
			return body
		case <-time.After(patience * time.Millisecond):
			panic("no push has come")
		}
	}
}
