#!/bin/bash
# Temporary. Unpacks Debian 13's intel-ipsec-mb into $1.
mkdir -p $1/{lists/partial,cache/archives/partial}; cd $1
echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] http://deb.debian.org/debian trixie main" > s.list
O="-o Dir::Etc::sourcelist=$PWD/s.list -o Dir::Etc::sourceparts=- -o Dir::State::lists=$PWD/lists -o Dir::Cache=$PWD/cache"
apt-get $O update >/dev/null 2>&1; apt-get $O download libipsec-mb2 libipsec-mb-dev >/dev/null 2>&1
for d in *.deb; do dpkg -x $d root; done
