"""What the cases share. It drives the product only as its users and operators can."""
