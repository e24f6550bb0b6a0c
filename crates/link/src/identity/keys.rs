//! What a process shows in a handshake, and what it accepts.
//!
//! With a secret, every member derives the same Ed25519 key from it, and shows that as a raw public key (RFC 7250). While
//! the secret is being changed, each end hints at the keys that it accepts, and the other shows one of those.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::crypto::ring::{self as ring, cipher_suite, kx_group, sign};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, ServerName, SubjectPublicKeyInfoDer, TrustAnchor, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SigningKey};
use rustls::version::TLS13;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, InconsistentKeys,
    OtherError, PeerIncompatible, ServerConfig, SignatureScheme,
};

use super::source::{Certified, Key, Material};
use super::voucher::KeyAtNode;
use super::{Identity, Unproven, unix_now};
use crate::Secret;

/// What precedes an Ed25519 seed in its PKCS #8 document (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

pub(crate) struct Keys {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub trust: Trust,
    /// `None` with a secret.
    pub identity: Option<Arc<Identity>>,
    pub material: Material,
}

/// Whom a process lets in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Trust {
    Keys(Vec<CertificateDer<'static>>),
    Authorities { cluster: String, anchors: Vec<TrustAnchor<'static>> },
}

impl Keys {
    /// It fails unless this process would let itself in.
    pub fn new(material: Material) -> Result<Self, String> {
        let (shown, trust, identity) = match &material {
            Material::Secret(secret) => {
                let keys = Vec::from_iter(secret.lines().map(|line| key_of_secret(&line)));
                let trust = Trust::Keys(keys.iter().map(|key| key.cert[0].clone()).collect());
                (keys, trust, None)
            }
            Material::Certified(certified) => {
                let (key, trust, identity) = check_own(certified)?;
                (vec![key], trust, Some(Arc::new(identity)))
            }
        };
        let provider = Arc::new(provider());
        let hints = if let Trust::Keys(keys) = &trust { keys.iter().map(hint).collect() } else { Vec::new() };
        let algorithms = provider.signature_verification_algorithms;
        let party = Arc::new(Party { shown, trust: trust.clone(), hints, algorithms });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is one of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(party.clone())
            .with_client_cert_resolver(party.clone());
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the suite is one of TLS 1.3")
            .with_client_cert_verifier(party.clone())
            .with_cert_resolver(party);
        server.send_tls13_tickets = 0;
        Ok(Self { client: client.into(), server: server.into(), trust, identity, material })
    }
}

impl Trust {
    /// Whether a peer that holds the first key of this chain is let in.
    pub fn check(&self, chain: &[CertificateDer]) -> Result<(), Error> {
        let why = match self {
            Self::Keys(keys) if keys.iter().any(|key| Some(key) == chain.first()) => return Ok(()),
            Self::Keys(_) => return Err(CertificateError::UnknownIssuer.into()),
            Self::Authorities { cluster, anchors } => match Identity::verify(chain, anchors, unix_now()) {
                Ok(peer) if peer.cluster == *cluster => return Ok(()),
                Ok(peer) => Unproven(format!("is of the cluster {}, and not of {cluster}", peer.cluster)),
                Err(why) => why,
            },
        };
        Err(CertificateError::Other(OtherError(Arc::new(why))).into())
    }
}

fn provider() -> CryptoProvider {
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    CryptoProvider {
        cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
        // A fleet shakes hands hundreds of thousands of times, and P-384 costs many times as much.
        kx_groups: vec![kx_group::X25519],
        ..ring::default_provider()
    }
}

fn key_of_secret(secret: &Secret) -> Arc<CertifiedKey> {
    let document = [PKCS8_PREFIX, &secret.derive("link key")].concat();
    let key = sign::any_eddsa_type(&document.into()).expect("any 32 bytes are an Ed25519 seed");
    let public = key.public_key().expect("an Ed25519 key knows its public half").to_vec();
    Arc::new(CertifiedKey::new(vec![public.into()], key))
}

/// It says no more than the handshake does, which shows the public key to any caller.
fn hint(public: &CertificateDer) -> DistinguishedName {
    DistinguishedName::in_sequence(public)
}

pub(super) fn signing_key(der: &[u8]) -> Result<Arc<dyn SigningKey>, String> {
    let key = der.try_into().ok().and_then(|key| sign::any_supported_type(&key).ok());
    key.ok_or_else(|| {
        "its private key is damaged, or is not Ed25519, P-256, P-384 or RSA of 2,048, 3,072 or 4,096 bits"
            .into()
    })
}

fn check_own(certified: &Certified) -> Result<(Arc<CertifiedKey>, Trust, Identity), String> {
    let anchor = |der: &Vec<u8>| webpki::anchor_from_trusted_cert(&der[..].into()).map(|it| it.to_owned());
    let anchors = certified.authorities.iter().map(anchor).collect::<Result<Vec<_>, _>>();
    let anchors = anchors.map_err(|why| format!("a certificate in TENURE_AUTHORITY is damaged ({why})"))?;
    let chain = Vec::from_iter(certified.chain.iter().cloned().map(CertificateDer::from));
    let identity =
        Identity::verify(&chain, &anchors, unix_now()).map_err(|why| format!("its certificate {why}"))?;
    let identity = identity.without_spares(&chain, &anchors);
    let key = match &certified.key {
        Key::Own(der) => CertifiedKey::new(chain, signing_key(der)?),
        Key::AtNode(socket) => CertifiedKey::new(chain, Arc::new(KeyAtNode(socket.clone()))),
    };
    if key.keys_match() == Err(InconsistentKeys::KeyMismatch.into()) {
        return Err("its private key does not belong to its first certificate".into());
    }
    Ok((Arc::new(key), Trust::Authorities { cluster: identity.cluster.clone(), anchors }, identity))
}

/// One end of a handshake, whether it calls or answers.
#[derive(Debug)]
struct Party {
    shown: Vec<Arc<CertifiedKey>>,
    trust: Trust,
    /// With a secret, there is one for each of `shown`.
    hints: Vec<DistinguishedName>,
    algorithms: WebPkiSupportedAlgorithms,
}

type Signed = Result<HandshakeSignatureValid, Error>;

impl Party {
    fn choose(&self, is_accepted: impl Fn(&[u8]) -> bool) -> Option<Arc<CertifiedKey>> {
        let shared = self.hints.iter().position(|hint| is_accepted(hint.as_ref()));
        self.shown.get(shared.unwrap_or(0)).cloned()
    }

    fn has_secret(&self) -> bool {
        matches!(self.trust, Trust::Keys(_))
    }

    fn check(&self, first: &CertificateDer, rest: &[CertificateDer]) -> Result<(), Error> {
        self.trust.check(&[std::slice::from_ref(first), rest].concat())
    }
}

impl ResolvesClientCert for Party {
    fn resolve(&self, hints: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.choose(|own| hints.contains(&own))
    }

    fn only_raw_public_keys(&self) -> bool {
        self.has_secret()
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for Party {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let hints = hello.certificate_authorities().unwrap_or_default();
        self.choose(|own| hints.iter().any(|hint| hint.as_ref() == own))
    }

    fn only_raw_public_keys(&self) -> bool {
        self.has_secret()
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
            shown: &CertificateDer,
            by: &DigitallySignedStruct,
        ) -> Signed {
            if self.has_secret() {
                let key = SubjectPublicKeyInfoDer::from(shown.as_ref());
                verify_tls13_signature_with_raw_key(text, &key, by, &self.algorithms)
            } else {
                verify_tls13_signature(text, shown, by, &self.algorithms)
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }

        fn requires_raw_public_keys(&self) -> bool {
            self.has_secret()
        }
    };
}

impl ServerCertVerifier for Party {
    signature_checks!();

    fn verify_server_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(first, rest).map(|()| ServerCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        self.has_secret().then_some(&self.hints)
    }
}

impl ClientCertVerifier for Party {
    signature_checks!();

    fn verify_client_cert(
        &self,
        first: &CertificateDer,
        rest: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(first, rest).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.hints
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::time::Duration;

    use rustls::client::AlwaysResolvesClientRawPublicKeys;
    use rustls::sign::SingleCertAndKey;
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::super::issuing::{issue, new_authority, vouch};
    use super::super::source::{certificates, private_key};
    use super::*;

    fn of_secret(token: &str) -> Keys {
        Keys::new(Material::Secret(Secret::new(token))).unwrap()
    }

    fn certified(issuer: &str, principal: &str) -> Certified {
        let pem = issue(issuer, &principal.parse().unwrap(), Duration::from_secs(600)).unwrap().private;
        let key = Key::Own(private_key(&pem).unwrap().secret_der().to_vec());
        Certified { authorities: certificates(issuer).unwrap(), chain: certificates(&pem).unwrap(), key }
    }

    fn own_key(certified: &Certified) -> &[u8] {
        let Key::Own(key) = &certified.key else { unreachable!() };
        key
    }

    async fn admits(member: &Keys, caller: ClientConfig) -> bool {
        let (near, far) = tokio::io::duplex(1 << 16);
        let calling = TlsConnector::from(Arc::new(caller)).connect(Ipv4Addr::LOCALHOST.into(), near);
        tokio::join!(calling, TlsAcceptor::from(member.server.clone()).accept(far)).1.is_ok()
    }

    /// The caller trusts the member, shows this chain, and signs with this key.
    async fn admits_chain(member: &Keys, chain: &[Vec<u8>], key: &[u8]) -> bool {
        let key =
            CertifiedKey::new(chain.iter().cloned().map(Into::into).collect(), signing_key(key).unwrap());
        let mut caller = ClientConfig::clone(&member.client);
        caller.client_auth_cert_resolver = Arc::new(SingleCertAndKey::from(key));
        admits(member, caller).await
    }

    #[tokio::test]
    async fn a_caller_must_both_show_the_key_and_sign_with_it() {
        let member = of_secret("right");
        for (shown, signer, is_admitted) in
            [("right", "right", true), ("wrong", "wrong", false), ("right", "wrong", false)]
        {
            let [shown, signer] = [shown, signer].map(|token| key_of_secret(&Secret::new(token)));
            let key = CertifiedKey::new(shown.cert.clone(), signer.key.clone());
            let mut caller = ClientConfig::clone(&member.client);
            caller.client_auth_cert_resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(key.into()));
            assert_eq!(admits(&member, caller).await, is_admitted);
        }
    }

    #[tokio::test]
    async fn two_ends_connect_if_they_have_any_secret_in_common() {
        let files = ["old", "old\nnew", "new\nold", "new"];
        for (member, caller) in files.into_iter().flat_map(|one| files.map(|other| (one, other))) {
            let has_common = member.lines().any(|line| caller.contains(line));
            let config = ClientConfig::clone(&of_secret(caller).client);
            assert_eq!(admits(&of_secret(member), config).await, has_common, "{member:?} {caller:?}");
        }
    }

    #[tokio::test]
    async fn a_certificate_counts_only_with_its_key_and_from_the_clusters_authority() {
        let [ours, theirs] =
            ["risk"; 2].map(|it| new_authority(it, Duration::from_secs(600)).unwrap().private);
        let head = Keys::new(Material::Certified(certified(&ours, "head/h"))).unwrap();
        let [ada, bob, stranger] = [&ours, &ours, &theirs].map(|issuer| certified(issuer, "user/ada"));
        assert!(admits_chain(&head, &ada.chain, own_key(&ada)).await);
        assert!(!admits_chain(&head, &ada.chain, own_key(&bob)).await);
        assert!(!admits_chain(&head, &stranger.chain, own_key(&stranger)).await);
    }

    #[tokio::test]
    async fn only_a_node_vouches_and_never_for_a_node_or_a_head() {
        let issuer = new_authority("risk", Duration::from_secs(600)).unwrap().private;
        let head = Keys::new(Material::Certified(certified(&issuer, "head/h"))).unwrap();
        let (node, user) = (certified(&issuer, "node/n"), certified(&issuer, "user/ada"));
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
        for (shown, signer, principal, is_admitted) in [
            (&node, &node, "task/n", true),
            (&node, &node, "user/bob", true),
            (&node, &node, "node/other", false),
            (&node, &node, "head/other", false),
            (&user, &user, "user/bob", false),
            (&node, &user, "user/bob", false),
        ] {
            let first = vouch("risk", &principal.parse().unwrap(), &key, own_key(signer)).unwrap();
            let chain = [&[first], &shown.chain[..]].concat();
            assert_eq!(admits_chain(&head, &chain, key.serialized_der()).await, is_admitted, "{principal}");
        }
    }
}
