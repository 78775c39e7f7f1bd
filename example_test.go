package skein_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"kestrel.example/skein"
)

// openTemporary opens a node that lasts for one example. An app passes its own folder and no options.
func openTemporary() (node *skein.Node, done func()) {
	dir, err := os.MkdirTemp("", "skein")
	check(err)
	node, err = skein.Open(dir, skein.Options{Listen: "127.0.0.1:0"})
	check(err)
	return node, func() { check(errors.Join(node.Close(), os.RemoveAll(dir))) }
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Two members talk.
func Example() {
	ctx := context.Background()
	ann, closeAnn := openTemporary()
	defer closeAnn()
	bob, closeBob := openTemporary()
	defer closeBob()

	annsChannel, err := ann.Create("lunch")
	check(err)
	text := annsChannel.Invite().String() // Ann passes this to Bob

	invite, err := skein.ParseInvite(text)
	check(err)
	bobsChannel, err := bob.Join(invite)
	check(err)

	id, err := annsChannel.Send(ctx, "", []byte("Noodles?"))
	check(err)
	for m, err := range bobsChannel.Messages(ctx, skein.Position{}) {
		check(err)
		fmt.Printf("%s: %s\n", bobsChannel.Name(), m.Payload)
		break
	}

	check(annsChannel.WaitConfirmed(ctx, id))
	fmt.Println(annsChannel.State(id))
	// Output:
	// lunch: Noodles?
	// confirmed
}

// A key makes it safe to send again when the outcome is unknown, as after a crash.
func ExampleChannel_Send() {
	ctx := context.Background()
	node, done := openTemporary()
	defer done()
	channel, err := node.Create("orders")
	check(err)

	first, err := channel.Send(ctx, "order 17", []byte("two noodles"))
	check(err)
	again, err := channel.Send(ctx, "order 17", []byte("two noodles"))
	check(err)
	fmt.Println(first == again, channel.State(first))
	// Output: true saved
}

// A reader that stores its position with its results handles each message once, however often it stops.
func ExampleChannel_Messages() {
	ctx := context.Background()
	node, done := openTemporary()
	defer done()
	channel, err := node.Create("counting")
	check(err)
	for _, word := range []string{"one", "two", "three"} {
		_, err := channel.Send(ctx, "", []byte(word))
		check(err)
	}

	var stored struct{ position, result string } // one transaction in the app's database
	for range 3 {
		after, err := skein.ParsePosition(stored.position)
		check(err)
		for m, err := range channel.Messages(ctx, after) {
			check(err)
			stored.position, stored.result = m.Position.String(), stored.result+" "+string(m.Payload)
			break // the app stops, and starts again
		}
	}
	fmt.Println(stored.result)
	// Output: one two three
}
