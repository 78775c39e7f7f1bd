// Package apptest holds the tests that need large libraries: the chat page in a browser, and the HTTP API against
// its OpenAPI description. It is a module of its own, so that a program that uses Skein does not depend on them.
package apptest
