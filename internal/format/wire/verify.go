package wire

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

type term struct {
	r    curve.EdwardsPoint
	s, k scalar.Scalar
}

type batch struct {
	terms   []term
	keys    []Key
	points  []*curve.ExpandedEdwardsPoint
	scalars []scalar.Scalar
	sp      []*scalar.Scalar
	pp      []*curve.EdwardsPoint
	random  []byte
}

var (
	mybatches = sync.Pool{New: func() any { return new(batch) }}
	kmu       sync.Mutex
	kmap      = map[Key]*curve.ExpandedEdwardsPoint{}
)

func expand(key *Key) *curve.ExpandedEdwardsPoint {
	kmu.Lock()
	defer kmu.Unlock()
	if p := kmap[*key]; p != nil {
		return p
	}
	var a curve.EdwardsPoint
	if _, err := a.SetCompressedY((*curve.CompressedEdwardsY)(key)); err != nil {
		return nil
	}
	if len(kmap) >= expandedKeys {
		for k := range kmap {
			delete(kmap, k)
			break
		}
	}
	p := curve.NewExpandedEdwardsPoint(&a)
	kmap[*key] = p
	return p
}

func verifyMerged(b *Bundle) bool {
	v := mybatches.Get().(*batch)
	defer mybatches.Put(v)
	n := 1 + len(b.Messages)
	v.terms, v.keys, v.points = slices.Grow(v.terms[:0], n)[:n], v.keys[:0], v.points[:0]
	v.scalars = slices.Grow(v.scalars[:0], 2*n+1)[:2*n+1]
	clear(v.scalars)
	v.random = slices.Grow(v.random[:0], 16*n)[:16*n]
	rand.Read(v.random)
	v.pp = append(v.pp[:0], curve.ED25519_BASEPOINT_POINT)
	for i := range n {
		key, sum, sig := &b.Publisher, &b.sum, b.Raw[len(b.Raw)-64:]
		if i > 0 {
			m := &b.Messages[i-1]
			key, sum, sig = &m.Author, &m.sum, m.Signature[:]
		}
		at := slices.Index(v.keys, *key)
		if at < 0 {
			p := expand(key)
			if p == nil {
				return false
			}
			at, v.keys, v.points = len(v.keys), append(v.keys, *key), append(v.points, p)
		}
		t := &v.terms[i]
		if _, err := t.s.SetCanonicalBytes(sig[32:]); err != nil {
			return false
		}
		if _, err := t.r.SetCompressedY((*curve.CompressedEdwardsY)(sig[:32])); err != nil {
			return false
		}
		var in [96]byte
		copy(in[:], sig[:32])
		copy(in[32:], key[:])
		copy(in[64:], sum[:])
		h := sha512.Sum512(in[:])
		t.k.SetBytesModOrderWide(h[:])
		var zb [32]byte
		copy(zb[:16], v.random[16*i:])
		z := &v.scalars[1+i]
		z.SetBits(zb[:])
		v.scalars[0].Sub(&v.scalars[0], t.s.Mul(z, &t.s))
		a := &v.scalars[1+n+at]
		a.Add(a, t.k.Mul(z, &t.k))
		v.pp = append(v.pp, &t.r)
	}
	v.sp = v.sp[:0]
	for i := range 1 + n + len(v.keys) {
		v.sp = append(v.sp, &v.scalars[i])
	}
	var out curve.EdwardsPoint
	return out.ExpandedMultiscalarMulVartime(v.sp[1+n:], v.points, v.sp[:1+n], v.pp).IsSmallOrder()
}
