//! What a process shows as a connection opens: that it knows the secret, and which versions it runs.
//!
//! Every member derives the same Ed25519 key from the secret, and shows it as a raw public key
//! (RFC 7250). Each end accepts that key and no other, so there is no authority, name or expiry.

use std::fmt;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::ring::{self as ring, cipher_suite, kx_group, sign};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Secret;

/// What precedes an Ed25519 seed in its PKCS #8 document (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Raised by hand at a release in which anything that crosses the network has changed its encoding or its meaning.
/// Between releases, the handshake tells builds apart by a checksum of the pinned encoding.
pub const PROTOCOL: u32 = match u32::from_str_radix(include_str!("../PROTOCOL").trim_ascii(), 10) {
    Ok(number) => number,
    Err(_) => panic!("crates/link/PROTOCOL must hold one number"),
};

/// The encoding of every message, as `tests/protocol.rs` has pinned it.
const PINS: &[u8] = include_bytes!("../tests/protocol.txt");

/// Pickled functions run only on the minor version of Python that made them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PythonVersion {
    pub major: u8,
    pub minor: u8,
}

/// Both ends must have the same. Its encoding is the one thing that no release may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The release, the [`PROTOCOL`] and a checksum of the build. They share one string so that 0.1.0, which had only
    /// the first, also sees the difference and can print it.
    pub tenure: String,
    pub python: PythonVersion,
}

impl Versions {
    /// `package` is a checksum of the Python package, whose pickles the pins do not describe.
    pub fn new(python: PythonVersion, package: u64) -> Self {
        let build = xxh3_64_with_seed(PINS, package);
        let tenure = format!("{} (protocol {PROTOCOL}, build {build:016x})", env!("CARGO_PKG_VERSION"));
        Self { tenure, python }
    }
}

/// For a process that runs no Python package.
impl From<PythonVersion> for Versions {
    fn from(python: PythonVersion) -> Self {
        Self::new(python, 0)
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "tenure {} on Python {}.{}", self.tenure, self.python.major, self.python.minor)
    }
}

#[derive(Clone)]
pub struct Credentials {
    pub(crate) client: Arc<ClientConfig>,
    pub(crate) server: Arc<ServerConfig>,
    pub(crate) versions: Arc<Versions>,
    viewing_key: ViewingKey,
    secret: Secret,
}

/// Lets a browser look at the cluster, and nothing more. The secret cannot be worked out from it.
#[derive(Clone)]
pub struct ViewingKey(Arc<str>);

impl ViewingKey {
    fn new(secret: &Secret) -> Self {
        let digits = secret.derive("viewing key").map(|byte| format!("{byte:02x}"));
        Self(digits[..16].concat().into())
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// How long it takes says nothing of how near a guess was.
    pub fn is(&self, guess: &str) -> bool {
        self.0.as_bytes().ct_eq(guess.as_bytes()).into()
    }
}

impl Credentials {
    pub fn new(secret: &Secret, versions: impl Into<Versions>) -> Self {
        #[expect(
            deprecated,
            reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone"
        )]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            // A fleet shakes hands hundreds of thousands of times, and P-384 costs many times as much.
            kx_groups: vec![kx_group::X25519],
            ..ring::default_provider()
        });
        let key = cluster_key(secret);
        let verifier = Arc::new(SameKey {
            public: key.cert[0].clone(),
            algorithms: provider.signature_verification_algorithms,
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is one of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.clone())));
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is one of TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.send_tls13_tickets = 0;

        Self {
            client: client.into(),
            server: server.into(),
            versions: Arc::new(versions.into()),
            viewing_key: ViewingKey::new(secret),
            secret: secret.clone(),
        }
    }

    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    /// It is equal for two processes only if they could talk to each other. The secret cannot be worked out from it.
    pub fn fingerprint(&self) -> u64 {
        let key = self.secret.derive(&format!("fingerprint of {}", self.versions));
        u64::from_le_bytes(*key.first_chunk().expect("a key is longer"))
    }

    pub fn viewing_key(&self) -> &ViewingKey {
        &self.viewing_key
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Credentials").field("versions", &self.versions).finish_non_exhaustive()
    }
}

fn cluster_key(secret: &Secret) -> Arc<CertifiedKey> {
    let document = [PKCS8_PREFIX, &secret.derive("link key")].concat();
    let key = sign::any_eddsa_type(&document.into()).expect("any 32 bytes are an Ed25519 seed");
    let public = key.public_key().expect("an Ed25519 key knows its public half").to_vec();
    Arc::new(CertifiedKey::new(vec![public.into()], key))
}

/// Accepts a peer that signs the handshake with the cluster's key.
#[derive(Debug)]
struct SameKey {
    public: CertificateDer<'static>,
    algorithms: WebPkiSupportedAlgorithms,
}

type Signed = Result<HandshakeSignatureValid, Error>;

impl SameKey {
    fn check_key(&self, shown: &CertificateDer) -> Result<(), Error> {
        if *shown == self.public { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(&self, message: &[u8], signature: &DigitallySignedStruct) -> Signed {
        let key = SubjectPublicKeyInfoDer::from(self.public.as_ref());
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Signed {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            text: &[u8],
            _: &CertificateDer,
            by: &DigitallySignedStruct,
        ) -> Signed {
            self.check_signature(text, by)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for SameKey {
    signature_checks!();

    fn verify_server_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for SameKey {
    signature_checks!();

    fn verify_client_cert(
        &self,
        shown: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    /// Whether a member lets in a caller that trusts it, shows one key, and signs with another.
    async fn admits(shown: &str, signed_with: &str) -> bool {
        let member = Credentials::new(&Secret::new("right"), PythonVersion { major: 3, minor: 11 });
        let [shown, signer] = [shown, signed_with].map(|token| cluster_key(&Secret::new(token)));
        let key = CertifiedKey::new(shown.cert.clone(), signer.key.clone());
        let mut caller = ClientConfig::clone(&member.client);
        caller.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.into()));

        let (near, far) = tokio::io::duplex(1 << 16);
        let calling = TlsConnector::from(Arc::new(caller)).connect(Ipv4Addr::LOCALHOST.into(), near);
        tokio::join!(calling, TlsAcceptor::from(member.server).accept(far)).1.is_ok()
    }

    #[tokio::test]
    async fn a_caller_must_both_show_the_key_and_sign_with_it() {
        assert!(admits("right", "right").await);
        assert!(!admits("wrong", "wrong").await);
        assert!(!admits("right", "wrong").await);
    }
}
