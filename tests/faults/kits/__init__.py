"""What the scripts of known issues share, beyond the cluster and copies of loft.py."""
