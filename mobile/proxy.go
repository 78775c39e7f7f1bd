package mobile

import "kestrel.example/skein/internal/app/view"

// SetProxy gives the HTTP proxy of the phone's present network, as "http://host:port", or "" for none. The node uses it
// only where UDP is blocked.
func (n *Node) SetProxy(url string) error { return coded(view.BadRequest(n.node.SetProxy(url))) }
