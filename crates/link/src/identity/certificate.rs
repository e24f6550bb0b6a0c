//! What a chain of certificates says of its holder, and whether to believe it.
//!
//! A certificate names its holder by the URI `tenure://CLUSTER/ROLE/NAME`, and host names are not checked. A chain leads to
//! one of the cluster's authorities. It may start with one more certificate, by which a node vouches for a process of its own.

use std::io;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use rustls::{CertificateError, OtherError};
use tenure_core::Access;
use webpki::{EndEntityCert, KeyUsage};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::prelude::FromDer;

use super::{Principal, Role};

pub(super) const SCHEME: &str = "tenure://";

/// The holder of a chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: String,
    pub principal: Principal,
    /// In lower-case hex, with no leading zeros.
    pub serial: String,
    /// When its chain stops leading to an authority, in seconds since 1970. With no authorities to hand, it is when the
    /// chain's first certificate to expire does so.
    pub expires: u64,
    /// The node that vouches for it, if an authority does not.
    voucher: Option<Box<Identity>>,
}

/// Why a chain is not believed. It completes a sentence that starts "the certificate".
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Unproven(pub String);

impl Identity {
    /// It believes what the chain says.
    pub(crate) fn read(chain: &[CertificateDer]) -> Result<Self, Unproven> {
        let parsed = chain.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
        let first = parsed.first().ok_or_else(|| Unproven("is missing".into()))?;
        let unnamed = || Unproven(format!("must have one URI of the form {SCHEME}CLUSTER/ROLE/NAME"));
        let (cluster, principal) = uri_of(first).and_then(|it| it.split_once('/')).ok_or_else(unnamed)?;
        let principal = Principal::check_name(cluster).and(principal.parse());
        let is_vouched_for = parsed.get(1).and_then(uri_of).is_some_and(|uri| uri.contains('/'));
        Ok(Self {
            cluster: cluster.to_owned(),
            principal: principal.map_err(|why| Unproven(format!("has a bad URI: {why}")))?,
            serial: first.serial.to_str_radix(16),
            expires: parsed.iter().map(end_of).min().expect("it has a first"),
            voucher: is_vouched_for.then(|| Self::read(&chain[1..]).map(Box::new)).transpose()?,
        })
    }

    /// A chain may have certificates that its path does not need, such as the old copy of a renewed intermediate.
    pub(crate) fn without_spares(mut self, chain: &[CertificateDer], authorities: &[TrustAnchor]) -> Self {
        let ends = Vec::from_iter(chain.iter().filter_map(|it| parse(it).ok()).map(|it| end_of(&it)));
        while self.expires < ends[0]
            && Self::verify(chain, authorities, unix_now().max(self.expires + 1)).is_ok()
        {
            self.expires = ends.iter().copied().filter(|&it| it > self.expires).fold(ends[0], u64::min);
        }
        self
    }

    /// `now` is in seconds since 1970.
    pub(crate) fn verify(
        chain: &[CertificateDer],
        authorities: &[TrustAnchor],
        now: u64,
    ) -> Result<Self, Unproven> {
        let identity = Self::read(chain)?;
        match (identity.principal.role, identity.voucher.as_deref()) {
            (Role::Head | Role::Node | Role::User, None) => follow_path(chain, authorities, now)?,
            (Role::User | Role::Agent | Role::Task, Some(node))
                if node.principal.role == Role::Node
                    && node.cluster == identity.cluster
                    && node.voucher.is_none() =>
            {
                follow_path(&chain[1..], authorities, now)?;
                // The node is no authority, so its key counts as one for this certificate alone.
                let key = webpki::anchor_from_trusted_cert(&chain[1])?;
                let subject = EndEntityCert::try_from(&chain[0])?.issuer().to_vec().into();
                follow_path(&chain[..1], &[TrustAnchor { subject, name_constraints: None, ..key }], now)?;
            }
            (role, _) => return Err(Unproven(format!("is of a {role}, which its issuer cannot vouch for"))),
        }
        Ok(identity)
    }

    /// A head is never revoked, since members hear of revocations only from a head.
    pub fn is_revoked(&self, access: &Access) -> bool {
        self.principal.role != Role::Head
            && (access.revoked.contains(&self.principal.to_string())
                || access.revoked.contains(&format!("serial/{}", self.serial))
                || self.voucher.as_ref().is_some_and(|node| node.is_revoked(access)))
    }

    /// A submitted script is not one even if its user is, since any node could vouch for it.
    pub fn is_admin(&self, access: &Access) -> bool {
        match self.principal.role {
            Role::Head | Role::Node => true,
            Role::User => self.voucher.is_none() && access.admins.contains(&self.principal.name),
            Role::Agent | Role::Task => false,
        }
    }
}

pub(crate) fn unix_now() -> u64 {
    UnixTime::now().as_secs()
}

fn end_of(certificate: &X509Certificate) -> u64 {
    certificate.validity().not_after.timestamp().max(0).cast_unsigned()
}

pub(super) fn parse<'a>(certificate: &'a CertificateDer) -> Result<X509Certificate<'a>, Unproven> {
    X509Certificate::from_der(certificate)
        .map(|it| it.1)
        .map_err(|why| Unproven(format!("is damaged ({why})")))
}

/// What follows the scheme, if it has exactly one URI of tenure's.
pub(super) fn uri_of<'a>(certificate: &X509Certificate<'a>) -> Option<&'a str> {
    let names = &certificate.subject_alternative_name().ok()??.value.general_names;
    let mut uris = names.iter().filter_map(|name| match name {
        GeneralName::URI(uri) => uri.strip_prefix(SCHEME),
        _ => None,
    });
    uris.next().filter(|_| uris.next().is_none())
}

/// Every member both calls and answers, so one usage is asked of both ends.
fn follow_path(chain: &[CertificateDer], anchors: &[TrustAnchor], now: u64) -> Result<(), Unproven> {
    let (now, algorithms) =
        (UnixTime::since_unix_epoch(Duration::from_secs(now)), webpki::ALL_VERIFICATION_ALGS);
    let first = EndEntityCert::try_from(&chain[0])?;
    first.verify_for_usage(algorithms, anchors, &chain[1..], now, KeyUsage::client_auth(), None, None)?;
    Ok(())
}

impl Unproven {
    /// The cause of a failed handshake, if it is one of these.
    pub(crate) fn of(error: &io::Error) -> Option<&Self> {
        match error.get_ref()?.downcast_ref()? {
            rustls::Error::InvalidCertificate(CertificateError::Other(OtherError(why))) => why.downcast_ref(),
            _ => None,
        }
    }
}

impl From<webpki::Error> for Unproven {
    fn from(error: webpki::Error) -> Self {
        Self(match error {
            webpki::Error::CertExpired { .. } => "has expired".into(),
            webpki::Error::CertNotValidYet { .. } => "is not valid yet, by this machine's clock".into(),
            webpki::Error::UnknownIssuer | webpki::Error::InvalidSignatureForPublicKey => {
                "was not signed by an authority in TENURE_AUTHORITY".into()
            }
            webpki::Error::CaUsedAsEndEntity => "is an authority's own".into(),
            webpki::Error::RequiredEkuNotFoundContext(_) => "lacks the extended key usage clientAuth".into(),
            webpki::Error::UnsupportedSignatureAlgorithmContext(_)
            | webpki::Error::UnsupportedSignatureAlgorithmForPublicKeyContext(_) => {
                "has an authority whose signature is not supported; use Ed25519, P-256 or P-384 with SHA-256 or SHA-384, \
                 or RSA, with a salt as long as the hash if that is PSS"
                    .into()
            }
            webpki::Error::UnsupportedCriticalExtension => {
                "or an authority of it has a critical extension that is not supported, such as policyConstraints or \
                 certificatePolicies"
                    .into()
            }
            webpki::Error::NameConstraintViolation => {
                "is outside its authority's name constraints, or those are on URIs, which is not supported".into()
            }
            other => format!("cannot be used ({other})"),
        })
    }
}
