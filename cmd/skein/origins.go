package main

import "strings"

// asBrowsersSend returns origins in the one spelling that browsers use: in lower case, with no slash at the end, and without the scheme's own port.
func asBrowsersSend(origins []string) (spelt []string) {
	for _, origin := range origins {
		origin = strings.TrimSuffix(strings.ToLower(origin), "/")
		scheme, _, _ := strings.Cut(origin, "://")
		spelt = append(spelt, strings.TrimSuffix(origin, map[string]string{"http": ":80", "https": ":443"}[scheme]))
	}
	return spelt
}
