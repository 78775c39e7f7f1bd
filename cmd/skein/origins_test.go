package main

import (
	"slices"
	"testing"
)

func TestAnOriginMayBeSpeltAsInAnAddressBar(t *testing.T) {
	given := []string{"https://app.test/", "https://App.test:443", "http://app.test:80/", "http://app.test:443", "https://*.test:8443"}
	want := []string{"https://app.test", "https://app.test", "http://app.test", "http://app.test:443", "https://*.test:8443"}
	if got := asBrowsersSend(given); !slices.Equal(got, want) {
		t.Errorf("%q", got)
	}
}
