package rpc

import (
	"kestrel.example/skein/internal/format/fleet"
	"kestrel.example/skein/internal/format/wire"
	"kestrel.example/skein/internal/net/session"
	"kestrel.example/skein/internal/proto/feed"
)

// This file has what a mirror needs to answer reads as a handler does. It answers no other call of a client.

// ChannelOfRead returns the channel that a request names, and whether the request is a read.
func ChannelOfRead(request session.Request) (wire.ChannelID, bool) {
	r := wire.NewReader(request.Body)
	k, channel, _ := readHeading(&r)
	return channel, k == kindRead && r.Err() == nil && !request.Early
}

// ParseRead checks that the caller of a read has the channel's link secret, and returns its position.
func ParseRead(request session.Request, link wire.Secret, self wire.Key) (feed.Request, fleet.Refusal) {
	r := wire.NewReader(request.Body)
	if _, _, shown := readHeading(&r); !shown.equal(prove(link, request.From(), self)) {
		return feed.Request{}, fleet.Barred
	}
	q := feed.ReadRequest(&r)
	if r.Err() != nil {
		return feed.Request{}, fleet.NotUnderstood
	}
	return q, 0
}

// RefusalAnswer returns the answer that ends a read for that reason.
func RefusalAnswer(why fleet.Refusal) []byte { return standing{refusal: why}.append(nil) }

// BusyAnswer returns the answer to a read that a keeper cannot afford. The guide, which may be empty, says who else serves.
func BusyAnswer(request session.Request, guide []byte) []byte {
	return append(appendBusy(standing{}.append(nil), request.Addr()), guide...)
}
