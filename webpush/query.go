package webpush

import (
	"slices"
	"strings"
)

// Some gateways take orders from a URL's query. For example, ntfy shows `?title=...` to a topic's readers, and mails to `?email=...`.
// Members choose their endpoints, and keepers post with the operator's token, so a keeper passes on only parameters that are listed.

// defaultParams holds the parameters by which UnifiedPush gateways mark an endpoint or identify its device.
var defaultParams = []string{"up", "unifiedpush", "auth", "token"}

// withOnlyParams returns an endpoint without the query parameters that are not named, and reports whether it had any.
// The others keep their order and their spelling, since a gateway may have signed them.
func withOnlyParams(endpoint string, names []string) (result string, shortened bool) {
	endpoint, _, _ = strings.Cut(endpoint, "#") // a fragment is never sent
	address, query, _ := strings.Cut(endpoint, "?")
	if query == "" {
		return endpoint, false
	}
	all := strings.Split(query, "&")
	kept := slices.DeleteFunc(slices.Clone(all), func(param string) bool {
		name, _, _ := strings.Cut(param, "=")
		return !slices.Contains(names, name) || strings.Contains(param, ";") // some servers also split a query at semicolons
	})
	if len(kept) > 0 {
		address += "?" + strings.Join(kept, "&")
	}
	return address, len(kept) < len(all)
}
