// Package preview lets a member read the newest messages of a channel from its keepers, before its own log has them.
//
// A preview is a page of one keeper's log, in that keeper's order. A second keeper confirms that it has the page's
// messages too, so only kept messages are shown. Nothing enters the member's log. docs/previews.md has the promises.
//
//	request.go, reply.go   the byte layouts
//	log.go, count.go       a keeper's pages, and its count of what a member lacks
//	boundary.go            where a member that skips ahead goes on
//	seen.go                what a member has previewed, which its next message must follow
//
// Package rpc makes the calls.
package preview
