//! Making certificates: an authority's, those that it issues, and the short ones by which a node vouches for its processes.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PublicKeyData, SanType, SignatureAlgorithm,
};
use rustls::SignatureScheme;
use rustls::pki_types::CertificateDer;
use rustls::sign::Signer;

use super::certificate::{SCHEME, parse, uri_of};
use super::keys::signing_key;
use super::source::{certificates, private_key};
use super::{Identity, Principal};

/// A certificate starts this long before it is made, since other machines' clocks may be behind.
const CLOCK_ERROR: Duration = Duration::from_secs(3600);
pub(super) const VOUCHED_FOR: Duration = Duration::from_secs(3600);

/// Both are PEM.
pub struct Issued {
    /// The key, and then the certificate.
    pub private: String,
    /// The certificate alone.
    pub public: String,
}

pub fn new_authority(cluster: &str, life: Duration) -> Result<Issued, String> {
    Principal::check_name(cluster)?;
    // An old and a new one are trusted together for a while, so their names differ.
    let mut params = params(&format!("tenure authority {:08x}", fastrand::u32(..)), cluster, life)?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = new_key()?;
    let public = params.self_signed(&key).map_err(failed)?.pem();
    Ok(Issued { private: key.serialize_pem() + &public, public })
}

/// `issuer` is what [`new_authority`] gave as private.
pub fn issue(issuer: &str, principal: &Principal, life: Duration) -> Result<Issued, String> {
    let own = CertificateDer::from(certificates(issuer).map_err(failed)?.remove(0));
    let parsed = parse(&own).map_err(|why| format!("its certificate {why}"))?;
    let cluster = uri_of(&parsed).filter(|_| parsed.is_ca());
    let cluster = cluster.ok_or("it is not a file that `tenure cert authority` has made")?;
    let issuers_key = KeyPair::try_from(&private_key(issuer).map_err(failed)?).map_err(failed)?;
    if issuers_key.subject_public_key_info() != parsed.public_key().raw {
        return Err("its private key does not belong to its certificate".into());
    }
    let (issuer, key) = (Issuer::from_ca_cert_der(&own, issuers_key).map_err(failed)?, new_key()?);
    let public = members_params(cluster, principal, life)?.signed_by(&key, &issuer).map_err(failed)?.pem();
    Ok(Issued { private: key.serialize_pem() + &public, public })
}

/// A certificate for `key`, to be shown ahead of the node's own chain.
pub(super) fn vouch(
    cluster: &str,
    principal: &Principal,
    key: &KeyPair,
    nodes_key: &[u8],
) -> Result<Vec<u8>, String> {
    let schemes = NodeSigner::ALGORITHMS.map(|(scheme, _)| scheme);
    let signer = signing_key(nodes_key)?.choose_scheme(&schemes).ok_or("the node's key cannot sign")?;
    let issuer = Issuer::new(params("tenure node", cluster, VOUCHED_FOR)?, NodeSigner(signer));
    let certificate = members_params(cluster, principal, VOUCHED_FOR)?.signed_by(key, &issuer);
    Ok(certificate.map_err(failed)?.der().to_vec())
}

impl Identity {
    /// What a file of PEM says, whether or not it is true.
    pub fn of_file(text: &str) -> Result<Self, String> {
        let chain = certificates(text).map_err(failed)?.into_iter().map(CertificateDer::from);
        Self::read(&Vec::from_iter(chain)).map_err(|why| format!("its certificate {why}"))
    }
}

pub(super) fn new_key() -> Result<KeyPair, String> {
    KeyPair::generate_for(&rcgen::PKCS_ED25519).map_err(failed)
}

fn members_params(cluster: &str, principal: &Principal, life: Duration) -> Result<CertificateParams, String> {
    let mut params = params(&principal.name, &format!("{cluster}/{principal}"), life)?;
    params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
    Ok(params)
}

fn params(common_name: &str, path: &str, life: Duration) -> Result<CertificateParams, String> {
    let (mut params, now) = (CertificateParams::default(), SystemTime::now());
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.subject_alt_names = vec![SanType::URI(format!("{SCHEME}{path}").try_into().map_err(failed)?)];
    (params.not_before, params.not_after) = ((now - CLOCK_ERROR).into(), (now + life).into());
    Ok(params)
}

fn failed(error: impl ToString) -> String {
    error.to_string()
}

/// Lets `rcgen` sign with any key that TLS can, in whatever encoding the site's own authority has written it.
struct NodeSigner(Box<dyn Signer>);

impl NodeSigner {
    const ALGORITHMS: [(SignatureScheme, &'static SignatureAlgorithm); 4] = [
        (SignatureScheme::ED25519, &rcgen::PKCS_ED25519),
        (SignatureScheme::ECDSA_NISTP256_SHA256, &rcgen::PKCS_ECDSA_P256_SHA256),
        (SignatureScheme::ECDSA_NISTP384_SHA384, &rcgen::PKCS_ECDSA_P384_SHA384),
        (SignatureScheme::RSA_PKCS1_SHA256, &rcgen::PKCS_RSA_SHA256),
    ];
}

impl PublicKeyData for NodeSigner {
    /// It is wanted only for an extension that these certificates do not have.
    fn der_bytes(&self) -> &[u8] {
        &[]
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        let chosen = Self::ALGORITHMS.into_iter().find(|(scheme, _)| *scheme == self.0.scheme());
        chosen.expect("it was chosen from these").1
    }
}

impl rcgen::SigningKey for NodeSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        self.0.sign(message).map_err(|_| rcgen::Error::RemoteKeyError)
    }
}
