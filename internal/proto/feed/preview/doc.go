// Package preview lets a member read the newest messages of a channel from its keepers, before its own log has them.
//
// A preview is a page of one keeper's log, in that keeper's order. A second keeper confirms that it has the page's
// messages too, so only kept messages are shown. Nothing enters the member's log. docs/previews.md has the promises.
//
//	request.go, reply.go   the byte layouts
//	log.go                 a keeper's pages
//	count.go, check.go     the keeper's and the member's parts in counting what the member lacks
//	tally.go, ancestry.go  the layout of a count, and the landmarks that keep it short
//	mentions.go            a keeper's index of mentions, for a long backlog
//	lingering.go           its notes of old heads, which such a backlog may cite late
//	boundary.go            where a member that skips ahead goes on
//	seen.go                what a member has previewed, which its next message must follow
//
// Package rpc makes the calls.
package preview
