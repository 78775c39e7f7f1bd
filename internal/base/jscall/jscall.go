//go:build js

// Package jscall calls JavaScript in Go's manner: exceptions and rejections become errors.
package jscall

import (
	"errors"
	"syscall/js"
)

// Catch is deferred. It stores a JavaScript exception in err.
func Catch(err *error) {
	switch thrown := recover().(type) {
	case nil:
	case js.Error:
		*err = thrown
	default:
		panic(thrown)
	}
}

// Try calls a method, and returns what it throws.
func Try(object js.Value, method string, args ...any) (result js.Value, err error) {
	defer Catch(&err)
	return object.Call(method, args...), nil
}

// Await calls a method that returns a promise, and waits for that. It must not run in a callback from JavaScript,
// which holds up the event loop.
func Await(object js.Value, method string, args ...any) (result js.Value, err error) {
	promise, err := Try(object, method, args...)
	if err != nil {
		return result, err
	}
	settled := make(chan struct{})
	resolved := js.FuncOf(func(_ js.Value, args []js.Value) any {
		result = args[0]
		close(settled)
		return nil
	})
	defer resolved.Release()
	rejected := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = js.Error{Value: js.Global().Call("Object", args[0])} // a reason may be any value
		close(settled)
		return nil
	})
	defer rejected.Release()
	promise.Call("then", resolved, rejected)
	<-settled
	return result, err
}

// Is reports whether err is an exception with that name, such as "NotFoundError".
func Is(err error, name string) bool {
	thrown, ok := errors.AsType[js.Error](err)
	return ok && thrown.Get("name").String() == name
}

// Array copies data into a new Uint8Array.
func Array(data []byte) js.Value {
	array := js.Global().Get("Uint8Array").New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

// Bytes copies a Uint8Array.
func Bytes(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}
