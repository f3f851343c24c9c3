package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/nilvane/tailrace/internal/base/codec"
)

const (
	tokenVersion = 1
	// taggedTokenVersion adds a password tag. Release 0.1.2 refuses such a token.
	taggedTokenVersion = 2
	passwordTagSize    = 16
	// extensionVersion differs from every version of a token, so that neither passes for the other.
	extensionVersion = 64
)

// Claims is the content of a token.
//
// A token needs no state but the replicated key that signs it. It names the
// revision at which the password was set, so a password change or the deletion
// of the user invalidates it, also if that raced with the login. Enabling
// authentication again replaces the key, as ReplaceTokenKey does.
type Claims struct {
	Identity
	expiresAtMillis int64
	// passwordTag, unless empty, is a MAC of the password that the token was issued for.
	passwordTag []byte
}

// NewClaims returns the claims of a token that is valid until expiresAt.
func NewClaims(identity Identity, expiresAt time.Time) Claims {
	return Claims{Identity: identity, expiresAtMillis: expiresAt.UnixMilli()}
}

// TagPassword lets MatchesPassword recognize the verified password later. Whoever
// has tagKey and the token can test passwords quickly, so tagKey must never be stored.
func (c *Claims) TagPassword(tagKey []byte, password string) {
	c.passwordTag = c.computeTag(tagKey, password)
}

// HasPasswordTag reports whether TagPassword was called.
func (c *Claims) HasPasswordTag() bool { return len(c.passwordTag) != 0 }

// GetPasswordTag returns an opaque value that differs for any two tagged claims, or "".
func (c *Claims) GetPasswordTag() string { return string(c.passwordTag) }

// MatchesPassword reports whether TagPassword was called with the same arguments.
func (c *Claims) MatchesPassword(tagKey []byte, password string) bool {
	return hmac.Equal(c.passwordTag, c.computeTag(tagKey, password))
}

// computeTag covers the other claims, so that tags do not show which passwords are equal.
func (c *Claims) computeTag(tagKey []byte, password string) []byte {
	var message codec.Writer
	c.encodeUntagged(&message)
	message.WriteString(password)
	return computeMAC(tagKey, message)[:passwordTagSize]
}

func (c *Claims) encodeUntagged(w *codec.Writer) {
	w.WriteString(c.User)
	w.WriteUint(c.CredentialRevision)
	w.WriteInt(c.expiresAtMillis)
}

// IssueToken signs claims.
func (s *State) IssueToken(claims Claims) string {
	var w codec.Writer
	if claims.HasPasswordTag() {
		w.WriteUint(taggedTokenVersion)
		w.WriteBytes(claims.passwordTag)
	} else {
		w.WriteUint(tokenVersion)
	}
	claims.encodeUntagged(&w)
	return base64.RawURLEncoding.EncodeToString(append(computeMAC(s.tokenKey, w), w...))
}

// Authenticate checks a password and returns a token without a password tag.
func (s *State) Authenticate(name, password string, expiresAt time.Time) (string, error) {
	identity, err := s.CheckPassword(name, password)
	if err != nil {
		return "", err
	}
	return s.IssueToken(NewClaims(identity, expiresAt)), nil
}

// splitSigned decodes a token or an extension. Both parts are nil if text is malformed.
func splitSigned(text string) (signature, signed []byte) {
	decoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(decoded) < sha256.Size {
		return nil, nil
	}
	return decoded[:sha256.Size], decoded[sha256.Size:]
}

func (s *State) hasSigned(signature, message []byte) bool {
	return s.IsEnabled() && hmac.Equal(signature, computeMAC(s.tokenKey, message))
}

func decodeClaims(signed []byte) (claims Claims, isValid bool) {
	r := codec.NewReader(signed)
	switch r.ReadUint() {
	case tokenVersion:
	case taggedTokenVersion:
		claims.passwordTag = r.ReadBytes()
	default:
		return Claims{}, false
	}
	claims.User, claims.CredentialRevision, claims.expiresAtMillis = r.ReadString(), r.ReadUint(), r.ReadInt()
	return claims, r.Finish() == nil
}

// ReadClaims checks everything about token but its expiry.
func (s *State) ReadClaims(token string) (Claims, error) {
	signature, signed := splitSigned(token)
	if !s.hasSigned(signature, signed) {
		return Claims{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	claims, isValid := decodeClaims(signed)
	// The revision must match even if it is 0, or a forged token would pass for a certificate, whose streams outlast the key.
	if account := s.users.get(claims.User); !isValid || account == nil || account.credentialRevision != claims.CredentialRevision {
		return Claims{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	return claims, nil
}

// IsUnexpiredTokenOfOtherKey reports whether token may have failed only because its key
// was replaced. Anyone can forge such a token, so the result must grant nothing.
func (s *State) IsUnexpiredTokenOfOtherKey(token string, now time.Time) bool {
	signature, signed := splitSigned(token)
	claims, isValid := decodeClaims(signed)
	return isValid && now.UnixMilli() < claims.expiresAtMillis && !s.hasSigned(signature, signed)
}

// IssueExtension signs a later expiry for token. The extension grants nothing without the token.
func (s *State) IssueExtension(token string, expiresAt time.Time) string {
	var w codec.Writer
	w.WriteUint(extensionVersion)
	w.WriteInt(expiresAt.UnixMilli())
	return base64.RawURLEncoding.EncodeToString(append(computeMAC(s.tokenKey, slices.Concat(w, []byte(token))), w...))
}

// IsExtended reports whether extension is one of token, and has not expired.
func (s *State) IsExtended(token, extension string, now time.Time) bool {
	signature, signed := splitSigned(extension)
	r := codec.NewReader(signed)
	return r.ReadUint() == extensionVersion && now.UnixMilli() < r.ReadInt() && r.Finish() == nil &&
		s.hasSigned(signature, slices.Concat(signed, []byte(token)))
}

// VerifyToken returns the identity in token. A member that lags may not know
// the key or the password yet, so only an error after a read barrier is final.
func (s *State) VerifyToken(token string, now time.Time) (Identity, error) {
	claims, err := s.ReadClaims(token)
	if err != nil || now.UnixMilli() >= claims.expiresAtMillis {
		return Identity{}, rpctypes.ErrGRPCInvalidAuthToken
	}
	return claims.Identity, nil
}

// HasTokenKeyOf reports whether s and other sign tokens with the same key.
func (s *State) HasTokenKeyOf(other *State) bool { return hmac.Equal(s.tokenKey, other.tokenKey) }

// GetTokenKeyID returns a nonzero digest of the token key. It is an apply rule.
func (s *State) GetTokenKeyID() uint32 { return max(uint32(xxhash.Sum64(s.tokenKey)), 1) }

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}
